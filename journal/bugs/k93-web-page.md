# The web page replaced an unseen save, and saved a torn file (K93)

**Found by** model-run independent testing of 5faf64b, in Chromium.

| How it showed | Cause | Fix | Test in `uploads.test.js` |
| --- | --- | --- | --- |
| A double click on Replace or Restore acted twice. | The first click put another button under the pointer. | Every button ignores the second click of a double click. | "the second click of a double click…" |
| A file that was overwritten during its upload was saved torn. | Chromium checks the modification time only when it opens the file. | The last byte is a part of its own, so it is opened and checked last. | "a file that is overwritten…" |
| A write without a reply looked like a plain failure. | One message served reads and writes. | It says that the outcome is unknown. | "an upload without a reply…" |
| A paused peer stayed "Ready". | No request had a timeout. | The status request has one of 20 s. | "the page stops showing a peer as ready…" |

All four tests fail without the fixes. By reading, 77a53e7 had already bound downloads and restores to `file_id`, and kept unfinished rows in "Clear finished".

**Later fixes.** Firefox checks no modification time, so it still saved a torn file. The page now reads the file once for its CRC-32, and the peer refuses a body with another one.
That replaced the separate last byte, and the same test now passes in both browsers. A private copy of the file was rejected, since it needs as much free disk again. The cost is one more local read.
A listing from the peer's stored state now has a notice ("a listing from the peer's stored state…" in `files.test.js`).

**Open.** An upload's row keeps its path if a colleague renames the directory meanwhile.
