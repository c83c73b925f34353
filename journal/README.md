# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Entries describe the commits that they name, so later ones can
supersede them. [docs/design](../docs/design) has the present design. [bugs/](bugs) has one entry for each fixed or open bug; a name that begins with `k` and a number is that of an earlier list of known issues.

## Commits

- [Lease protocol](lease-protocol.md)
- [Fast commits](fast-commits.md)
- [Votes and proposals straight to the sites](direct-votes.md)
- [Fast commits on a busy machine](late-votes.md)
- [Packet loss in a fast commit](packet-loss.md)
- [What a writer does after it loses a slot](lost-slots.md)
- [Appends to one hot file](hot-file-appends.md)
- [The busiest file at the target](busiest-file.md)
- [New directories, renames and file sets](new-directories.md)
- [A small change to a large file in one round trip](small-changes.md)
- [The roster lease and renewals](roster-lease.md)
- [One signature for many votes and records](batch-signatures.md)
- [Throughput of small saves](commit-throughput.md)
- [Congestion collapse](overload.md)
- [Admission of writes by the servers](admission.md)
- [Split fast votes, and crowds in new directories](split-votes.md)
- [The messages of a save](messages-of-a-save.md)
- [The disk writes of a save](disk-writes-of-a-save.md)

## Paths and transactions

- [Directory moves without a drive-wide log](directory-moves.md)
- [A write claims its path, and its own acceptors attest it](path-claims.md)
- [Fences without seals](fences.md)
- [Seals: a directory moves without the roster](seals.md)
- [Published views](published-views.md)
- [A tree request acts on the versions that it has listed](tree-requests-by-versions.md)
- [Tree restores, and histories across moves](tree-restores.md)
- [Mass changes, and undoing one member's work](mass-changes.md)
- [Databases and shapefiles as units](file-units.md)
- [The log of a `.shp` orders all parts](shapefile-log.md)
- [A shapefile's parts in one round trip](shapefile-parts.md)

## Gossip and reads

- [Gossip, laptop metadata and the readiness gate](gossip.md)
- [The requests of a watcher](watcher-requests.md)
- [An import that exceeds a slow site's downlink](head-hints.md)
- [Sparing slow sites the records that they do not use](deferred-heads.md)
- [A laptop's heads, a first sync, and an idle slow site](laptop-heads-and-slow-sites.md)
- [A catalog on three servers](catalog-on-servers.md)
- [What an offline read may return](offline-floors.md)
- [Saves on a pinned path](pinned-saves.md)
- [Whole transactions in a pin that is downloading](pinned-views.md)
- [Reading from the copies at a site that is cut off](site-copies.md)

## Content

- [Pushing small saves during the commit](small-save-push.md)
- [Save-to-read of files from 1 to 64 MiB](medium-files.md)
- [One peer's bulk data path](bulk-data-path.md)
- [Fetching many small files](bulk-reads.md)
- [The cost of an import](imports.md)
- [Spreading a large file to 1,500 peers](fan-out.md)
- [Compression, patches and resumption](deltas.md)
- [What a patch moves](patches.md)
- [Continuing interrupted transfers](interrupted-transfers.md)
- [Budgets for replication chains](chain-budgets.md)
- [Content waits where it has no timer](upload-admission.md)
- [One memory budget](memory-budget.md)
- [Encrypting whole files again after a removal](re-encryption.md)

## Storage and repair

- [Storage](storage.md)
- [Several disks in one server](several-disks.md)
- [Damaged, full and slow disks](disk-faults.md)
- [Repair and garbage collection](repair-and-collection.md)
- [Which copies count](replica-accounting.md)
- [Three copies, in proportion to capacity](surplus-copies.md)
- [Repair's copy queue](copy-queue.md)
- [Short outages and moves without a full scan](partial-passes.md)
- [A file's log decides the expiry of its versions](expiry.md)
- [Collecting records](record-collection.md)
- [`purge` removes overwritten bytes from the newest version](purging-overwritten-bytes.md)
- [Restarts and sweeps that do not read the whole store](maintenance-costs.md)

## Network

- [Relaying and failure detection](routing.md)
- [Who can be reached, and who is near](reachability.md)
- [Congestion control](congestion-control.md)
- [One measured rate and one scheduler for each site](uplink-scheduler.md)
- [Probing each site's link, and classes that follow the probes](link-probes.md)
- [One connection for a slow site's content](slow-site-trunk.md)
- [A VPN that drops packets above 1,200 bytes and all ICMP](short-packets.md)
- [Tunnels over TCP port 443](tls-tunnels.md)
- [One slow server](slow-servers.md)
- [A site that loses its only server](lost-site-server.md)
- [Reconnecting after the loss of the only inbound site](relay-command.md)

## Members and access

- [Membership: tickets, pending removals and the choice of acceptors](membership.md)
- [Roles as a boundary](authorization.md)
- [Tickets, settings, purges and plain errors](administration.md)
- [Every admin call applies at most once](keyed-admin-calls.md)
- [Rotations without their grants](abridged-rotations.md)
- [Absent servers](absent-servers.md)
- [A credential that opens files only](files-token.md)
- [Usage reports](usage-reports.md)
- [Access lists and volume keys](volume-keys.md)
- [Quotas of volumes](volume-quotas.md)

## Homes

- [Volumes and homes](volumes-and-homes.md)
- [Nothing waits for another scope](scopes.md)
- [Local epochs](local-epochs.md)
- [The content of a home](home-content.md)
- [The root entry of a home at a cut-off site](root-entries-of-homes.md)
- [Copies, moves and synchronization across volumes](trees-across-volumes.md)
- [The mount, WebDAV and the page with homes](front-ends-and-homes.md)

## Restores and disasters

- [History epochs](history-epochs.md)
- [Recovering from the loss of a quorum](disaster-recovery.md)
- [Undone saves are saved again, by proof of ancestry](saving-undone-versions-again.md)
- [Undone removals and purges are repeated](repeating-undone-revocations.md)

## Front ends

- [Which version an edit rests on](base-versions.md)
- [One decision for every save](one-save-decision.md)
- [The peer records what its clients have had](possessions.md)
- [The mount: versions, bases and when to save](mount.md)
- [Caching names on the mount](mount-caching.md)
- [The mount gathers evidence, and searches a file's lineage](mount-evidence.md)
- [A shared descriptor is saved at its last `close`](mount-last-close.md)
- [Reads and copies on the mount](mount-reads.md)
- [Round trips of the mount](mount-round-trips.md)
- [Synchronized directories](synchronized-directories.md)
- [The evidence that `sync` gives to `decide_save`](sync-evidence.md)
- [What `sync` assumes of the local machine](sync-local-rules.md)
- [The SMB gateway](smb-gateway.md)
- [WebDAV](webdav.md)
- [The page beside colleagues and outages](page-and-colleagues.md)
- [The Windows port, and its tests under Wine](windows-port.md)

## Measurements

- [Where the time of save-to-read goes at full size](where-the-time-goes.md)
- [Baseline](baseline.md)
- [The tail of save-to-read with fast commits](save-latency.md)
- [Save-to-read with 2,400 and 10,000 peers](large-fleet.md)
- [Cost against the size of the fleet](fleet-size.md)
- [Watchers, laptop memory and 500 writes a second](fleet-growth.md)
- [Save-to-read on the field profile](field-profile.md)
- [Figures of earlier commits](earlier-figures.md)

## Code and tests

- [Protocol code as async functions over an environment](environment-traits.md)
- [Simulation](simulation.md)
- [Simulating content](simulated-content.md)
- [The front ends run on the simulated drive](client-simulation.md)
- [The WAN emulator](wan-emulator.md)
- [The outside checker](fault-testing.md)
- [Corrections of the fault test](checker-corrections.md)
- [Checking disks and real programs](disk-and-application-faults.md)
- [Fuzzing](fuzzing.md)
- [Independent review](audit.md)
- [Independent tests of the correctness fixes](testing-correctness-fixes.md)
- [Directory swaps in the fault test](testing-directory-swaps.md)
- [Independent tests of fast commits and patches](testing-fast-commits.md)
- [Independent tests of procedures, the command line and the upgrade](testing-procedures.md)
- [Independent tests of access lists, mass changes and the gateway](testing-access.md)
- [Independent check of the release](testing-release.md)
- [Independent check of homes, batches, collection, access and the upgrade](testing-volumes.md)
- [Tests on busy machines](tests-on-busy-machines.md)
- [CI builds first, and a review of eased tests](ci-phases.md)
- [Independent tests of release 0.4.0](testing-release-0.4.md)
- [Leads that nobody has reproduced or ruled out](open-leads.md)
