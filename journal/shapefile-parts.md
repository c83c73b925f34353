# A shapefile's parts in one round trip

## Problem

Parts that were saved by separate `PUT`s, 20 ms apart, had a median save-to-read of 432 ms at 60 ms between sites, and set the office load's p99 ([the table](where-the-time-goes.md)).
Each part took three round trips while it held its peer's lock of the `.shp`: receipts for the repeated content, the intent, and the primary.
