# The requests of a watcher

Model-run. With all 2,400 peers watching one directory, 4% of the saves failed and the last watcher had an event after 11 s. Each laptop sent about 8 requests for an
event, and took 5 to 7% of a core for 9 events a second.

## Counting first

**Simulated:** 24 servers at 6 sites, 60 ms apart, and 6 watching laptops at one site. A laptop elsewhere makes 120 saves of 4 KiB, 8 a second.
The figures are requests of one watcher for each save. `cargo test -p meshdrive-sim watchers:: -- --nocapture` prints them by method.

| Condition | Before | Of those, to other sites | After | To other sites |
| --- | --- | --- | --- | --- |
| Healthy | 3.0 polls | 0 | 1.15 polls | 0 |
| Each poll's reply is 800 ms late | 0.5 polls, 0.25 to 1.4 confirmations | 0.2 to 1.1 | 0.37 polls | 0 |
| 3 servers at other sites are down | 3.0 polls, 5.0 confirmations | 4.0 | 1.15 polls, 1.0 request to the gateway | 0 |
| The site gets heads only by anti-entropy, so they skip versions of one file | 1.05 polls, 0.46 confirmations, 0.09 reads of history | 0.37 | 0.93 polls, 0.17 requests to its servers | 0 |
| 45 saves of a shapefile's parts, for each of them | 6.1 polls, 6.0 lookups, 0.1 confirmations | 0.09 | 4.1 polls | 0 |
| Saves below new directories **outside** the watched one | 2.9 polls, 2.5 lookups, 3.6 KB | 0 | 0.13 idle polls | 0 |
| Saves elsewhere, after the watched directory was replaced | 2.6 polls, 2.5 KB | 0 | 0.07 idle polls | 0 |

"Before" is the new code with each change switched off by a temporary patch. Commit 6a77c4d9 gave the same counts in the first and third rows. In the second it gave the 1.4, on an earlier form of the load.

**Real processes**, commit 7810d249, with `RUST_LOG=meshdrive_messages=trace`: 16 servers, 24 laptops that all watch, 30 office saves a second for about 17 s.
Laptops sent 13,552 polls, 7,860 lookups and 630 confirmations, beside the requests of their own saves.

**Wrong guess:** the review took the 8 requests for 3 polls and 5 confirmations. That is so only while 3 servers seem down, which voids every receipt. In a healthy fleet
confirmations were 3% of the requests. The rest came from records that the watcher did not need, or would have got a moment later.

**Wrong guess, again:** signatures and disk writes. In a profile of 12 laptops that watch and save, the symbols of Ed25519 had about 5%, SQLite 2%, and the threads that write the database 4%.
The kernel had 26%, and Tokio, QUIC and the transport 21%. So the changes remove messages, and a laptop still verifies and stores every record that it gets.

## Each change by itself

Each row has all other changes on.

| Change | Condition | Off | On |
| --- | --- | --- | --- |
| A standby holds its poll while the primary confirms the heads | Healthy: polls | 3.0 | 1.15 |
| The voters of recent records are kept | Late replies: checks of content | 0.05 | 0 |
| The gateway asks the holders for its site | 3 servers down: requests to holders, from the whole site | 30 | 4.8 |
| A server fetches skipped versions for its laptops | Skipped versions: requests to acceptors, from the whole site | 0.67 | 0.37 |
| A part waits for the feed to bring the others | Shapefile: lookups; polls | 6.0; 6.1 | 0; 4.1 |
| A version's ancestry places a new directory | New directories elsewhere: requests | 4.7 | 0.13 |
| A widened watcher narrows again | Replaced directory: bytes | 2,150 | 39 |
| A page is hedged only for a stalled server | A page takes 600 ms, a probe 100: pages | 3 | 1 |
| A path is looked up in one request | First read, 3 directories deep: lookups | 12 | 3 |

The third and fourth rows grew with the number of laptops, and now do not. With 76 laptops at a site, the third is 380 against 5.

**Real processes,** development builds of 6a77c4d9 and of this change, one run each on a busy machine: 16 servers and 24 laptops all watch, at 20 office saves a second, 5 of them watched.
A laptop sent 62 requests a second before and 43 after, including those of its own saves. It took 3.6% and 3.0% of a core, and a server sent 112 and 120 requests. No save failed. The second build also has other changes.

The trace of the first section, repeated on commit 272c88af, had 10,005 polls, 6,697 lookups and 7 checks of content. Without any watcher it had 3,206 polls and 3,814 lookups, from the laptops' own saves.
Each is one run, and the machine's load differed. So real office saves still cost a watcher about 2.7 polls and 1 lookup each, which is more than in the simulator. A shapefile's part has several records, which
explains some of the polls. The source of the lookups was not found. Nothing was measured with 2,400 watchers or 1,500 listings.

## Options

| Problem | Option | Verdict |
| --- | --- | --- |
| Standby polls | Hold them for 2 s unconditionally | Not built. A paused primary would delay events by 2 s, and a test requires 2 round trips. |
| | End the hold when the primary is suspect | Not built. Nobody reports a server at a slow site, or a failed assembler. |
| | **The standby asks the primary for the new heads** | It costs 5 requests on the LAN for each event and site, and at most 12. With fewer than 3 watchers at a site it saves nothing. |
| Holders | The gateway answers yes or no | Not built. The laptop may reach servers that the gateway does not, or know of a later failure. |
| | **The gateway passes on confirmations, no older than the laptop's last failure, and names the servers that it did not ask** | The laptop's rules for confirmations stay as they are. |
| New directories | Delay the change until its directory's record arrives | Not built. A completed sync must mean that all changes are queued. |
| | **Take the directory's log from the version** | The server decides as it would with that record. It still sends to all if a head skips versions. |
| Pages | A longer fixed delay | Not built. It would add that delay to each listing after a server's failure. |
| | **Compare probes of the servers** | A busy laptop or site delays all probes alike. A paused server is bypassed within 35 ms. |

Writes still look up their path in separate requests. With one request, a file set on a slow uplink sent over 1.7 MB in 3 of 16 seeds instead of 1, and 2,017 KB instead of 1,999 in a seed whose test
allows 2,000. The cause of those outliers is unknown.

A server also read 1,024 heads from its disk for each page, of which about 300 fit, and then read those again. It now reads each once.

## Costs and what remains

- If only the link from the primary to a laptop fails, events are up to 2 s late instead of 80 ms (simulated: 1.5 s). A paused primary cost 111 ms.
- Each change still reaches a laptop three times, so it receives as many bytes as before.
- A laptop at a site without servers still asks holders itself. Any laptop still asks a quorum for a transaction's part that its servers lack for over 1 s, or that is in another directory.
- A subscription whose topmost directory does not exist watches the whole drive until it does.
- A first read took one round trip on the LAN for its metadata and one or two for its content, before and after: 3 ms in the simulator. The measured 10 and 8 ms at full size are therefore not round trips.
- A first listing verifies 5 signatures for each file. With 50 such laptops on one machine, that remains.
