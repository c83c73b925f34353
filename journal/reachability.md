# Who can be reached, and who is near

## The problem

Routes were a pure function of what had been declared at `join`. Four ordinary situations contradicted it, each reproduced on
release 0.1.0 in network namespaces:

| Situation | Result |
| --- | --- |
| 8 NAT sites join without `--no-inbound` | 5 of 12 laptops elsewhere had no dialable gateway among their fixed 4 |
| A router has no hairpin NAT | The site's second server could not join, and LAN reads crossed the WAN |
| A server gets another address from DHCP | LAN reads crossed the WAN |
| A laptop visits another site | It read through its home site |

## Finding addresses

Only the chosen option was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| mDNS or a broadcast | It alone works with the WAN down. But it does not cross from a wireless VLAN to the servers', and tells every LAN that a laptop enters about the drive. |
| Every server gossips its addresses | 14,000 more messages when 120 servers start, for addresses that matter only on one LAN |
| Addresses in the roster | A commit, stored for ever, for each DHCP lease |
| A dial that takes over 100 ms asks the peer through relays | Chosen: it costs nothing while the roster's address works |

The first connection behind a router without hairpin NAT has no relay, so a ticket lists LAN addresses too. They are further
contacts with the same key, which leaves the ticket's format unchanged.

## Visits

Subnets alone cannot find the site, because many sites use 192.168.1.0/24. A gateway already sees the public address of the laptop
and of every server, so it names candidates without any stored state. Round trips alone cannot either: a laptop would have to dial
every server. So addresses propose, and an authenticated connection decides.

**A wrong guess.** At first any short connection to a candidate counted. A laptop at a camp with the same subnet as its office then
took the office's forwarded port for its LAN, because the test's backbone has no delay; a nearby site on fibre would do the same. A
candidate from the subnet now counts only if the connection itself goes to an address in that subnet.

Routing, gossip and the data plane each had their own index of the roster, and their own idea of this peer's site. They now share one
topology, in whose roster a visitor's site is replaced. So none of their policies knows of visits. The same change left one of the
four sources of default round trips. A peer on a LAN is now assumed to be 10 ms away everywhere; gossip had assumed 2 ms, and the commit protocol 100 ms.

## Wrong declarations

A laptop that tries all hubs is enough for saves. But acceptors, suppliers and trunks would still prefer the wrongly declared sites,
and must be the same on all peers. So the correction goes into the roster. It must never be wrong, because nobody dials a site again
once it is marked. A failed dial alone is no evidence: the site may be down, or the dialer's resolver may be. The rule needs a live
connection from a public address, a private address in the roster, and a failed dial, which excludes a VPN.

## A restored founder

A founder's backup from before the first join equals a new drive. Waiting 5 s for another server left a wrong answer when the others were down.

| Option | Verdict |
| --- | --- |
| Answer only in the first run of a data directory | A backup taken between `init` and the first start passes it |
| Detect a copy by inode numbers or change times | A disk image passes it |
| Answer no read until the roster names a second acceptor | Chosen: the only right answer of such a drive is "empty" |

A drive that was drained to one acceptor may have files, so it still answers. A backup from that time has the same ambiguity.

## Laptops without a server

Only long transfers were shared, through a tracker at another site. A streamed read begins with short windows, so the second reader of a
20 MiB file still fetched 13.9 MiB in one trial.

| Option | Verdict |
| --- | --- |
| That tracker for short transfers too | One more WAN round trip for every read, and the objects that come with a root page are never registered |
| A gateway among all laptops of the roster | One that is away would be reached through a hub, over two WAN links |
| A gateway among the laptops with a connection on the LAN | Chosen: no WAN message, and the servers' proxy code serves unchanged |

- At first only short transfers used the gateway. A streamed and a whole read of one file then missed each other's chunks, so all use it.
- A gateway was replaced after a stall of 40 ms or a late ping. On a loaded machine 3 concurrent readers then fetched up to 2.8 copies. It now takes a stall of 400 ms.
- Four concurrent readers in network namespaces put 1.06 times the file on the WAN link in 5 of 9 trials from 50 kB to 20 MiB, and 1.28 to 1.86 in
  the others, at a load of about 100. The backbone had no delay, so the excess is probably the gateway's hedges between holders. That was not confirmed.
- With the gateway paused, one read of six took 0.7 s and the others 0.1 s.
- Not built: a visitor does not find such a site.

## Away from a slow site

A laptop of a site with a 15 Mbit/s uplink read 20 MiB at a hotel in 12.4 s, and put 42.5 MiB on its home site's link. Skipping the gateway
in the data plane would have left its saves there. It now declares a visit to a hub's site, which moves everything: 1.0 s, and nothing on that link.

A read just after a restart at a visited site crossed the WAN, because the first search began after 1 s. The checks now begin after 25 ms.
A read within a second of a change of network can still go through the previous site.
