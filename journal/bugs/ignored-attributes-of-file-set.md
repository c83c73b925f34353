# A file set ignored its attribute headers

**Found by** model-run independent testing. `Meshdrive-Mode: 600` on a file set gave files with mode 644.

**Cause.** Only the JSON line of each part set attributes.

**Fix.** The headers are the defaults of every part. Refusing them, as a move does, would break a program that follows the manual.

**Test.** `attribute_headers_of_a_file_set_are_the_defaults_of_its_parts`.

## Related reports that are no bugs

These were examined in the code.

- A `PATCH` of a symbolic link makes it a file. Every write of content does, unless it sends `Meshdrive-Symlink`. The manual now says so.
- `Meshdrive-Parent-Id` of a removed directory creates it again. The path is then an entry of the directory with that ID, as the header demands, and the mount's saves send that header.
- A lease that was refused as stale works again when its directory is moved back. It belongs to the file, was live under the other path all the time, and excluded every other writer.
