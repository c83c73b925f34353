//! Types shared by every meshdrive crate.
