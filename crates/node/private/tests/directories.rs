//! What is accepted and what is refused. The tests that need a second user's files are system tests.

use cutline_private::{Missing, Untrusted, create_file, directory, read_file};
use rustix::fs::Mode;
use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

fn mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o7777
}

fn make(path: &Path, mode: u32) {
    fs::create_dir(path).unwrap();
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

/// All in one test, because the umask belongs to the whole process.
#[test]
fn only_directories_that_nobody_else_can_write_to_are_opened() {
    let top = tempfile::tempdir().unwrap();
    let at = |name: &str| top.path().join(name);
    let refusal = |name| {
        let error = directory(&at(name), Missing::Create).unwrap_err();
        Untrusted::behind(&error).expect("it is not the system's error").to_string()
    };

    make(&at("project"), 0o775);
    for umask in [0, 0o777] {
        let before = rustix::process::umask(Mode::from_raw_mode(umask));
        let file = at(&format!("project/{umask}/state/file"));
        create_file(&file).unwrap();
        rustix::process::umask(before);
        assert_eq!(Vec::from_iter(file.ancestors().take(4).map(mode)), [0o600, 0o700, 0o700, 0o775]);
    }

    symlink("project", at("relative")).unwrap();
    symlink(at("relative/0/.."), at("absolute")).unwrap();
    assert_eq!(read_file(&at("absolute/0/state/file")).unwrap(), b"");
    assert_eq!(directory(&at("absolute/absent"), Missing::Fail).unwrap_err().kind(), ErrorKind::NotFound);
    symlink("circle", at("circle")).unwrap();
    assert!(directory(&at("circle"), Missing::Create).is_err());

    fs::write(at("precious"), "kept").unwrap();
    symlink(at("precious"), at("project/0/link")).unwrap();
    assert!(create_file(&at("project/0/link")).is_err());
    assert_eq!(fs::read(at("precious")).unwrap(), b"kept");

    make(&at("unused"), 0o2775);
    directory(&at("unused"), Missing::Fail).unwrap();
    assert_eq!(mode(&at("unused")), 0o2755);

    make(&at("public"), 0o1777);
    assert!(refusal("public").contains("other users can write to"));
    make(&at("used"), 0o777);
    fs::hard_link(at("precious"), at("used/config.json")).unwrap();
    assert!(refusal("used").contains("config.json"));
    assert_eq!([mode(&at("public")), mode(&at("used"))], [0o1777, 0o777]);
}

#[test]
fn nothing_is_removed_through_a_link_that_has_taken_the_state_directorys_place() {
    let top = tempfile::tempdir().unwrap();
    let [home, state] = ["home", "state"].map(|name| top.path().join(name));
    std::fs::create_dir_all(home.join("logs/old")).unwrap();
    std::os::unix::fs::symlink(&home, &state).unwrap();
    cutline_private::remove_all(&state.join("logs/old")).unwrap();
    // Only root can give a link away.
    if std::os::unix::fs::lchown(&state, Some(54_321), None).is_ok() {
        assert!(cutline_private::remove_all(&state.join("logs")).is_err() && home.join("logs").exists());
    }
}
