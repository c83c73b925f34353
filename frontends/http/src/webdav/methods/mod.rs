//! The handlers of the HTTP methods.

mod files;
mod locking;
mod propfind;
mod proppatch;
mod replacement;
mod shapefile_moves;
mod transfers;
mod trees;
mod volume_moves;
