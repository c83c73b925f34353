//! Decides which version an edit rests on, for programs that save a file without naming it.
//!
//! A front end only gathers [`Evidence`], and [`decide_save`] decides. [`plan_save`] adds the comparison of the contents,
//! and its [`SavePlan`] saves the file and its conflict copy in one transaction. docs/base-versions.md has the rule.
//!
//! A front end that sees reads stores one [`Bases`] for each user and file, and one for each program and file. It reports
//! reads and saves to their [`FileBases`], and calls [`FileBases::gather_evidence`] before it replaces content.

mod base_etag;
mod comparison;
mod conflict_copy;
mod contents;
mod database_rows;
mod decision;
mod evidence;
mod lineage;
mod possessions;
mod records;
mod save_plan;
mod stored_logs;
mod tokens;
mod versions;

pub use base_etag::BaseEtag;
pub use conflict_copy::ConflictCopy;
pub use decision::{Comparison, Evidence, LastSaver, Likelihood, OlderVersion, SaveDecision, decide_save};
pub use lineage::{EarlierNames, Lineage, Trace, ignore_absence, list_ancestors, rebase_path};
pub use meshdrive_core::conflicts::insert_label;
pub use possessions::{Interface, POSSESSION_ROUTE, PossessionQuery, PossessionStore};
pub use records::{Bases, FileBases};
pub use save_plan::{SavePlan, plan_save, plan_unit_save, save_file};
pub use stored_logs::is_outdated_log;
pub use versions::{advance_base, have_same_content, write_on_same_content};
