//! A real sshd, run by the test's own unprivileged user, that answers for several hosts on loopback.

use crate::{Sandbox, mounts, patiently};
use std::net::TcpStream;
use std::path::Path;

/// It ends with its sandbox, where it leaves `sshd/hosts` and `sshd/ssh_config` for [`crate::Plan::by_ssh`].
pub struct Sshd {
    pub hosts: Vec<String>,
}

impl Sshd {
    pub fn start(sandbox: &Sandbox, hosts: usize) -> Self {
        let (network, port) = sandbox.claim_loopback();
        let hosts: Vec<_> = (1..=hosts).map(|host| format!("{network}.{host}")).collect();
        let folder = sandbox.make_folder("sshd").display().to_string();
        for key in ["../sshd/host_key", "../sshd/user_key"] {
            let mut keygen = sandbox.command("ssh-keygen");
            sandbox.run(keygen.args(["-t", "ed25519", "-N", "", "-f", key])).exits_with(0);
        }
        sandbox.write("sshd/hosts", String::from_iter(hosts.iter().map(|host| format!("{host} slots=8\n"))));
        sandbox.write("sshd/known_hosts", format!("ours {}", sandbox.read("sshd/host_key.pub")));
        let user = if rustix::process::geteuid().is_root() { "User tester\n" } else { "" };
        sandbox.write(
            "sshd/ssh_config",
            format!("{user}Port {port}\nIdentityFile {folder}/user_key\nHostKeyAlias ours\nUserKnownHostsFile {folder}/known_hosts\n"),
        );
        // The greeting is what a talkative login script would print.
        let listens = String::from_iter(hosts.iter().map(|host| format!("ListenAddress {host}:{port}\n")));
        sandbox.write(
            "sshd/sshd_config",
            format!(
                "{listens}HostKey {folder}/host_key\nAuthorizedKeysFile {folder}/user_key.pub\nStrictModes no\nPidFile none\n\
                 AcceptEnv TMPDIR\n\
                 ForceCommand echo Welcome; eval \"$SSH_ORIGINAL_COMMAND\"\n"
            ),
        );
        let mut sshd = sandbox.command("/usr/sbin/sshd");
        sshd.args(["-D", "-f", &format!("{folder}/sshd_config"), "-E", &format!("{folder}/log")]);
        with_a_login_shell(sandbox, || drop(sandbox.spawn(&mut sshd)));
        hosts.iter().for_each(|host| _ = patiently("sshd", || TcpStream::connect((&**host, port)).ok()));
        Self { hosts }
    }
}

/// `nobody`, who stands in for root, is not made for logins. So this sshd alone knows that user as `tester`.
fn with_a_login_shell(sandbox: &Sandbox, start: impl FnOnce()) {
    if !rustix::process::geteuid().is_root() {
        return start();
    }
    assert!(mounts::go_private(), "as root, this test needs a mount namespace");
    sandbox
        .write("sshd/passwd", format!("tester:x:65534:65534::{}:/bin/sh\n", sandbox.path("tmp").display()));
    mounts::showing(&sandbox.path("sshd/passwd"), Path::new("/etc/passwd"), start);
}
