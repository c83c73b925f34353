//! Black-box tests of real peer processes, written from the API's documentation. Each test starts its own fleet.

mod api_access;
mod api_bounds;
mod api_directories;
mod api_files;
mod api_leases;
mod api_limits;
mod api_reads;
mod api_tree_plans;
mod api_tree_retries;
mod availability;
mod bad_environment;
mod damaged_disks;
mod full_disks;
mod monitoring;
mod scenarios;
mod scopes;
mod slow_site;
mod support;
