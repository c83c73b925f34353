# A search listed a renamed file twice or not at all

**Symptom.** A scan ended with a cursor after 2 s or 1,000 matches, and the next one read the catalog as it was then. With pages of 2 and a rename of every file between
them, a search of 12 files listed 16.

**Rule.** All pages of a search show the tree at one instant.

| Option | Result |
| --- | --- |
| Scan to the end, and keep the result | Rejected on paper: `*` on 10 million files needs gigabytes, and blocks the other queries. |
| Fail or begin again if the catalog has changed | Rejected on paper: a search of a busy drive never ends. |
| Keep the replaced rows | Rejected on paper: one save replaces a page of 16 KiB, and the subtree rows of all its ancestors. |
| **Keep the replaced items, as a listing keeps replaced entries** | Chosen. A change costs about 200 bytes, and only while a cursor is valid. |

The scan took a directory's children from its subtree row, which has no snapshot. It now descends at the item, so it reads one table, and its position is one name for each level.
That position stays on the server, since a path of 2,000 levels does not fit in a URL. A later page needs no quorum sync any more.

**Cost.** A cursor works only on its server. A search that loses it fails with `path_conflict`, unless it has returned nothing yet.

**Inherent.** A walk without a catalog lists each directory at another instant, as `find` does on a local disk.

**Tests.** `pages_of_a_search_show_the_tree_of_the_first_while_files_and_directories_move`, `search_cursor_is_refused_once_its_server_has_restarted`. Both failed before.
