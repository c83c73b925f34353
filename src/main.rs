//! The `meshdrive` command.

fn main() {}
