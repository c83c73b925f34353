# Where the time of save-to-read goes at full size

## The question

With 42 peers on one machine, a small save is read at another site after 79 ms, and the office load has a p99 of 153 to 211 ms. One machine
cannot run 120 servers, each of which verifies every record, beside 2,280 laptops: 240 peers already kept 19 to 23 of its 32 cores busy
([large-fleet.md](large-fleet.md)). So only more machines can answer this: at 2,400 peers and 30 sites, how far is save-to-read from its
limit, which phase has the tail, and what gives way first as the load rises?

The smallest fleet that answers it has one machine for each site, since that gives every pair of sites its delay, and one for the load.
