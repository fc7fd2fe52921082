//! Key files, and the certificates that follow from a key.

use cutline_net::{Key, KeyError, Ports};
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};

#[test]
fn a_key_file_is_private_and_never_overwritten() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("job.key");
    let key = Key::create(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(matches!(Key::create(&path), Err(KeyError::Exists { .. })));
    assert_eq!(Key::load(&path).unwrap().derive("links"), key.derive("links"));
    assert_ne!(key.derive("links"), key.derive("other"));
    assert_eq!(format!("{key:?}"), "Key(secret)");
}

#[test]
fn a_loose_or_malformed_key_is_refused_with_the_cure() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("job.key");
    Key::create(&path).unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    assert!(Key::load(&path).unwrap_err().to_string().contains("chmod 600"));
    fs::write(&path, "hunter2").unwrap();
    assert!(Key::load(&path).unwrap_err().to_string().contains("cutline key"));
}

/// The three files of a fresh certificate, as arguments to these three flags.
fn flags(key: &Key, folder: &Path, names: [&str; 3]) -> Vec<String> {
    let minted = key.certificates(["127.0.0.1"]).unwrap();
    let folder = tempfile::tempdir_in(folder).unwrap().keep();
    let files = names.into_iter().zip([minted.authority_pem, minted.certificate_pem, minted.key_pem]);
    let flag = |(name, pem)| {
        fs::write(folder.join(name), pem).unwrap();
        format!("--{name}={}", folder.join(name).display())
    };
    files.map(flag).collect()
}

#[test]
fn etcd_serves_holders_of_the_key_and_nobody_else() {
    let (key, folder) = (Key::generate(), tempfile::tempdir().unwrap());
    // The ports are free until etcd has started, so they are on an address where no other test asks for any.
    let [clients, peers] = [(); 2]
        .map(|()| Ports::default().bind([127, 254, 0, 254].into()).unwrap())
        .map(|socket| format!("https://{}", socket.local_addr().unwrap()));
    let mut etcd = Command::new("etcd")
        .current_dir(&folder)
        .args(["--client-cert-auth", "--peer-client-cert-auth", "--listen-peer-urls", &peers])
        .args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients])
        .args(flags(&key, folder.path(), ["trusted-ca-file", "cert-file", "key-file"]))
        .args(flags(&key, folder.path(), ["peer-trusted-ca-file", "peer-cert-file", "peer-key-file"]))
        .stderr(Stdio::null())
        .spawn()
        .expect("etcd is installed");
    let answers = |key: &Key, url: &str| {
        let mut curl = Command::new("curl");
        curl.args("--http1.1 --insecure --fail --noproxy * --retry 6 --retry-connrefused".split(' '));
        for flag in flags(key, folder.path(), ["cacert", "cert", "key"]) {
            curl.args(flag.splitn(2, '='));
        }
        curl.arg(format!("{url}/version")).output().expect("curl is installed").status.success()
    };
    let served = [&key, &Key::generate()].map(|key| [answers(key, &clients), answers(key, &peers)]);
    etcd.kill().unwrap();
    etcd.wait().unwrap();
    assert_eq!(served, [[true, true], [false, false]]);
}

#[test]
fn a_key_that_another_user_owns_or_has_linked_to_is_refused() {
    use std::os::unix::fs::{lchown, symlink};
    let folder = tempfile::tempdir().unwrap();
    let [key, link] = ["key", "link"].map(|name| folder.path().join(name));
    Key::create(&key).unwrap();
    symlink(&key, &link).unwrap();
    Key::load(&link).unwrap();
    for path in [link, key] {
        // Only root can give a file away.
        if lchown(&path, Some(54_321), None).is_ok() {
            assert!(Key::load(&path).unwrap_err().to_string().contains("belongs to another user"));
        }
    }
}

#[test]
fn a_key_can_come_through_a_pipe() {
    use std::{io::Write, os::fd::AsRawFd};
    let (reader, mut writer) = std::io::pipe().unwrap();
    let writing = std::thread::spawn(move || writer.write_all(&[b'7'; 64]));
    Key::load(format!("/dev/fd/{}", reader.as_raw_fd())).unwrap();
    writing.join().unwrap().unwrap();
}
