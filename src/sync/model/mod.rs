//! The decisions of a synchronized directory. This module does no I/O and reads no clock.
//!
//! A [`Tree`] has three states of each path: the local one, the drive's, and the [`Record`] of when both last agreed.
//! [`plan_actions`] turns their differences into [`Action`]s. The caller performs those, and reports each result as
//! [`Update`]s. Observations may be outdated, so every action checks its preconditions when it runs.

#[cfg(test)]
mod convergence_tests;
mod entries;
mod guard;
pub mod keys;
pub mod names;
mod planner;
mod renumbering;
mod replaced_versions;
mod resolution;
mod tree;

pub use self::entries::*;
pub use self::guard::{MassChangeGuard, RecentChanges};
pub use self::planner::{Action, Plan, Schedule, plan_actions, postpone_moved_deletions};
pub use self::renumbering::{UNKNOWN_NUMBER, is_renumbered_root, renumber_records};
pub use self::replaced_versions::{BaseReading, add_replaced_version, supersede_versions};
pub use self::resolution::{PartContents, Resolution, resolve_pull};
pub use self::tree::{Tree, Update};
