# Reconnecting after the loss of the only inbound site

## Problem

Sites behind NAT hear only from addresses that they dial, and without a quorum the roster cannot name a new one. The operator had to append `[relays]` to `config.toml` on every server,
and to delete it afterwards, because it overrides all later changes of that address.

That some action at each site is needed is inherent: for a survivor, "a new relay exists at an unknown address" and "none exists" are the same history. A DNS name that is arranged beforehand avoids it.

## Options

| Option | Verdict |
| --- | --- |
| A command that edits `config.toml` | One command for each server, not each site, and the line still has to be removed. |
| Spread the address to every peer that becomes reachable | It helps no site that is still cut off, and lets one modified server misdirect the whole drive. |
| **Spread it to the servers of one site, and drop it when the roster has an inbound address for that server** | Built, as `relay set`. |

A server takes an address only from an admin's peer or a server of its own site, since a wrong one cuts it off from that relay. `status` shows `unrecorded_relay` with the two commands that end it.
`[relays]` still works, since earlier documents describe it.
