//! Decides which version an edit rests on, for programs that save a file without naming it.
//!
//! | What the user has read since their last save | Result |
//! | --- | --- |
//! | The newest content and no older one, or nothing ever | Saved |
//! | Only older content | Refused |
//! | Both | Saved with a [`ConflictCopy`], unless the new content keeps all of the colleague's changes |
//!
//! A front end stores one [`Bases`] for each user and file, and one for each program and file. It reports reads and
//! saves to their [`FileBases`], and calls [`FileBases::judge_save`] before it replaces content.

mod comparison;
mod conflict_copy;
mod database_rows;
mod records;
mod stored_logs;
mod tokens;
mod verdict;
mod versions;

pub use conflict_copy::{ConflictCopy, insert_label};
pub use records::{Bases, FileBases};
pub use stored_logs::is_outdated_log;
pub use verdict::Verdict;
pub use versions::{advance_base, parse_etag_version, write_on_same_content};
