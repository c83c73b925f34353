//! WebDAV on a running drive, checked through the HTTP API of a peer at another site.
#![cfg(test)]

mod bases;
mod conditions;
mod conformance;
mod drive;
mod locks;
mod moved_directories;
mod rclone;
mod replacements;
mod resources;
mod saves;
mod shapefiles;
mod volumes;
