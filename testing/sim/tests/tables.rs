//! All crates share one database, and a row that does not decode stops the peer.

use std::collections::BTreeMap;
use std::fs;

#[test]
fn each_table_number_has_one_name() {
    let mut names = BTreeMap::new();
    // Tests run in their package's directory. An absolute path could contain `/src/` by itself.
    let entries = ["../../protocol", "../../io", "../../frontends"]
        .into_iter()
        .flat_map(walkdir::WalkDir::new)
        .map(Result::unwrap);
    let is_source = |path: &str| path.ends_with(".rs") && path.contains("/src/");
    for entry in entries.filter(|entry| entry.path().to_str().is_some_and(is_source)) {
        for line in fs::read_to_string(entry.path()).unwrap().lines().filter(|line| !line.starts_with(' ')) {
            if let Some((declaration, number)) = line.split_once(": Table = Table(") {
                let name = declaration.rsplit(' ').next().unwrap().to_owned();
                let first_name = names.entry(number.to_owned()).or_insert(name.clone());
                assert_eq!(*first_name, name, "{:?} reuses Table({number}", entry.path());
            }
        }
    }
    assert!(names.len() > 20, "{names:?}");
}
