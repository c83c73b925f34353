# The peer records what its clients have had

**Problem.** Ana fetches a file with `get`, Ben edits it, and Ana copies her edit to the mount. Each interface kept its own records, so the mount concluded that
she had never had the file, and replaced Ben's version with no copy. The same held from `sync`, the page and WebDAV to the mount, from all others to WebDAV, and
into a directory that `sync` had fetched only after Ben's edit.

**Invariant.** A colleague's saved edit survives in the file or a conflict copy, unless the replacer has read it, or has never had any version of that file,
through whichever interface.

**Decision.** Every interface reads through a peer, so the peer records it. `PossessionStore` has one row for each reader and file ID, and one for each reader and path.
Before the mount, WebDAV or `sync` replaces a version that it has not saved itself, it asks for an older one that another interface has had. The search is that of
WebDAV's earlier names, which moved to `Lineage::trace_names`. The answer enters `decide_save` as a version that the user may have: it can cause a copy, and no refusal.

| Option | Why not |
| --- | --- |
| One database in the home directory for the command line, `sync` and the mount | WebDAV, the page and `curl` have no home directory. |
| Every unread replacement of a colleague's version is doubtful | It needs no records, and would delete the searches. But `cp` over a file that was never had must leave no copy. |
| Compare the new content with all earlier versions | A guess from content, and it finds nothing in compressed formats. |
| Store reads in the drive | It would also cover a second peer, and would turn each first read into a commit. |
| One row for all readers of a peer | On a site's server, one WebDAV user's read would give each colleague a copy, and one user's save would erase another's read. |
| A read of the newest version through another interface removes doubt | `sync` fetches what nobody reads, and a comparison reads too. |

The mount and `sync` name themselves in `User-Agent`, and their own rows are left out of their answers. Their own records are finer: they know which fetch no program
has seen. A client that sends no name counts as the API, which only adds doubt.

## Wrong guesses

- A row first had only the oldest version. After the contents A, B, A, that equals the newest one, and an edit of B would undo the colleague's revert.
- A row for each ancestor's directory ID would need a lookup of each ancestor at a read. The row of the path needs none.

## Figures

`WithApiReads` runs the client simulation with three reads in four through the API. Without the records, the mount and WebDAV each fail 4 of 60 schedules. With them they lose no edit in 460 schedules each, and `sync` none in 20.
`stale_save_through_other_interface_leaves_no_copy.py` checks 15 pairs of real interfaces, and that a file which was never had gets no copy.

## Costs

- The first read or save of a version writes two rows in the peer's next group commit, and waits for none. A kill of the peer before that commit loses them.
  The rows of deleted files stay.
- The mount's question runs beside its own search. `sync` asks before the first save of a fetched file that no program is known to have read. Only on a peer
  that another interface has used does that read histories.
- A user who has had two versions through other interfaces gets a copy if the comparison cannot run, as within one interface.
- If the mount or WebDAV has seen a read of an older version, a newer read through another interface does not prevent the refusal, as before.

## What is inherent

A copy that came through another peer, or by e-mail, causes no request to this one. Its save has the calls of a `cp` of unrelated content, which must replace the file.
