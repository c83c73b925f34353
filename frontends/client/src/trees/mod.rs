//! Operations on whole trees, built from those of a [`meshdrive_core::interface::Drive`]. The command line and the HTTP API share them.

mod absences;
mod baseline;
mod changes;
mod comparison;
mod conflicts;
mod copies;
mod database_moves;
mod directory_moves;
mod displacements;
mod file_sets;
mod marks;
mod member_histories;
mod member_restores;
mod planned_changes;
mod plans;
mod restores;
mod search;
mod snapshots;
mod steps;
mod undeletions;
mod units;
mod unreadable_volumes;
mod walk;

pub use meshdrive_core::interface::TreeEntry;

pub use self::baseline::Baseline;
pub use self::changes::{read_changes, walk_changes};
pub use self::comparison::hash_content;
pub use self::conflicts::{OpenConflict, list_conflicts};
pub use self::copies::{CopiedUnit, CopyOptions, CopyUnit, TreeCopy};
pub use self::database_moves::DatabaseMove;
pub use self::marks::{TreeMarks, check_deletable, is_volume_root};
pub use self::member_restores::plan_member_restore;
pub use self::planned_changes::{TreeAction, TreeChange};
pub use self::plans::{KeptEntry, TreePlan};
pub use self::restores::{plan_deletion, plan_restore};
pub use self::search::{describe_omission, search_tree, walk_names};
pub use self::snapshots::TreeListing;
pub use self::steps::TreeStep;
pub use self::undeletions::{find_deletion_start, plan_rest_of_undeletion, plan_undeletion, restore_ancestors};
pub use self::units::{group_by_unit, is_stored_database, list_part_paths};
pub use self::unreadable_volumes::{list_unreadable_volumes, report_unreadable_volumes};
pub use self::walk::{ListingError, PathFilter, allows_walk, check_single_tree, list_tree};
pub use crate::history::{build_expired_error, stream_history};
