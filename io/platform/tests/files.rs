//! The file operations behave alike on every system.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::PathBuf;

use meshdrive_platform::*;
use tempfile::TempDir;

/// Returns three paths of more than 260 characters. The first two are files that contain `0` and `1`.
fn create_files() -> (TempDir, [PathBuf; 3]) {
    let root = TempDir::new().expect("a temporary directory");
    let directory = root.path().join("d".repeat(150)).join("e".repeat(150));
    create_private_directory(&directory).expect("a new directory");
    let paths = ["0", "1", "2"].map(|name| directory.join(name));
    for (path, content) in paths.iter().zip([b"0", b"1"]) {
        create_file(path, 0o600).and_then(|file| file.write_all_at(content, 0)).expect("a new file");
    }
    sync_directory(&directory).expect("a synced directory");
    (root, paths)
}

fn read_files(paths: &[PathBuf; 3]) -> [String; 3] {
    paths.each_ref().map(|path| fs::read_to_string(path).unwrap_or_default())
}

#[test]
fn open_state_follows_other_handles() {
    let (_root, [path, _, missing_path]) = create_files();
    // Wine cannot resolve so long a path.
    let path = if cfg!(unix) { path.canonicalize().unwrap() } else { path };
    let read_state = || {
        let is_open = block_opens(&path).unwrap().is_open;
        [is_any_file_open(&[&path]), is_open, is_open_for_writing(&path).unwrap()]
    };
    assert_eq!(read_state(), [false; 3]);
    let reader = File::open(&path).unwrap();
    assert_eq!(read_state(), [true, true, false]);
    let writer = File::options().append(true).open(&path).unwrap();
    assert_eq!(read_state(), [true; 3]);
    drop((reader, writer));
    assert_eq!(read_state(), [false; 3]);
    assert_eq!(is_open_for_writing(&missing_path).unwrap_err().kind(), ErrorKind::NotFound);
}

#[cfg(target_os = "linux")]
#[test]
fn file_is_open_also_under_another_name() {
    let (_root, [path, other_path, link_path]) = create_files();
    fs::hard_link(&path, &link_path).unwrap();
    let _reader = File::open(&link_path).unwrap();
    assert_eq!([path, other_path].map(|path| is_any_file_open(&[&path.canonicalize().unwrap()])), [true, false]);
}

#[cfg(unix)]
#[test]
fn queries_fail_no_nonblocking_reader() {
    use std::os::unix::fs::OpenOptionsExt;

    let (_root, [path, ..]) = create_files();
    std::thread::scope(|scope| {
        let queries = scope.spawn(|| (0..20_000).all(|_| !is_open_for_writing(&path).unwrap()));
        while !queries.is_finished() {
            File::options().read(true).custom_flags(libc::O_NONBLOCK).open(&path).unwrap();
        }
        assert!(queries.join().unwrap());
    });
}

#[test]
fn copy_of_access_leaves_both_files_usable() {
    let (_root, paths) = create_files();
    copy_access(&paths[0], &paths[1], 0o640).unwrap();
    assert_eq!(get_path_status(&paths[1]).unwrap().mode, HAS_MODES.then_some(0o640));
    assert_eq!(read_files(&paths), ["0", "1", ""]);
}

#[test]
fn replacement_keeps_the_displaced_file_and_both_identities() {
    let (_root, paths) = create_files();
    let get_id = |index: usize| get_path_status(&paths[index]).unwrap().file_id;
    let ids = [0, 1].map(get_id);
    assert_ne!(ids[0], ids[1]);
    set_read_only(&paths[1], true).unwrap();
    let blocker = block_opens(&paths[1]).unwrap();
    replace_file(&paths[0], &paths[1], &paths[2]).unwrap();
    drop(blocker);
    assert_eq!(read_files(&paths), ["", "0", "1"]);
    assert_eq!([1, 2].map(get_id), ids);
    remove_file(&paths[2]).unwrap();
}

#[test]
fn failed_renames_change_nothing() {
    let (_root, paths) = create_files();
    assert_eq!(rename_no_replace(&paths[0], &paths[1]).unwrap_err().kind(), ErrorKind::AlreadyExists);
    let backup_path = paths[2].with_extension("backup");
    assert_eq!(replace_file(&paths[0], &paths[2], &backup_path).unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(replace_file(&paths[2], &paths[1], &backup_path).unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(read_files(&paths), ["0", "1", ""]);
}

#[test]
fn read_only_file_can_be_synced_and_replaced() {
    let (_root, paths) = create_files();
    set_read_only(&paths[1], true).unwrap();
    sync_file(&paths[1]).unwrap();
    assert!(get_path_status(&paths[1]).unwrap().is_read_only);
    rename_file(&paths[0], &paths[1]).unwrap();
    assert!(!get_path_status(&paths[1]).unwrap().is_read_only);
    assert_eq!(read_files(&paths), ["", "0", ""]);
}

#[test]
fn file_lock_excludes_other_locks_but_no_reads() {
    let (_root, [path, ..]) = create_files();
    let file = open_no_follow(&path).unwrap();
    assert!(is_owned_by_user(&file).unwrap());
    try_lock_file(&file).unwrap();
    assert!(matches!(try_lock_file(&File::open(&path).unwrap()), Err(fs::TryLockError::WouldBlock)));
    assert_eq!(fs::read(&path).unwrap(), b"0");
    assert_eq!(file.read_exact_at(&mut [0; 2], 0).unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[test]
fn escaped_names_are_distinct_entries_of_their_directory() {
    let root = TempDir::new().unwrap();
    let mut names = ["a:b.txt", "a%3Ab.txt", r"..\..\x", r"C:\x", "q?.txt", "CON", "nul.txt", "dot.", "dot", "tab\t"];
    for name in names {
        File::create_new(root.path().join(escape_name(name))).unwrap();
    }
    let entries = fs::read_dir(&root).unwrap();
    let mut listed_names: Vec<_> = entries.map(|entry| unescape_name(&entry.unwrap().file_name()).unwrap()).collect();
    names.sort_unstable();
    listed_names.sort_unstable();
    assert_eq!(listed_names, names);
}

#[cfg(windows)]
#[test]
fn open_file_causes_sharing_violations_and_stays_intact() {
    use std::os::windows::fs::OpenOptionsExt;

    let (_root, paths) = create_files();
    let file = File::options().read(true).share_mode(0).open(&paths[1]).unwrap();
    for result in
        [replace_file(&paths[0], &paths[1], &paths[2]), rename_file(&paths[0], &paths[1]), remove_file(&paths[1])]
    {
        assert!(result.as_ref().is_err_and(is_sharing_violation), "{result:?}");
    }
    assert_eq!(get_path_status(&paths[1]).unwrap().size, 1);
    drop(file);
    assert_eq!(read_files(&paths), ["0", "1", ""]);
}
