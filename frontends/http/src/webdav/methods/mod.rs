//! The handlers of the HTTP methods.

mod files;
mod locking;
mod propfind;
mod proppatch;
mod transfers;
mod trees;
