//! One emulated machine, with a kernel, a page cache and a disk of its own. `tests/guest/init` says what it sees.

use super::switch::Switch;
use super::wait::patiently;
use crate::{Outcome, Sandbox, repository};
use rustix::process::{Pid, Signal, kill_process};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

pub(super) struct Guest {
    qemu: Child,
    /// In the sandbox. It holds the disk, the console's log, and each command with its results.
    directory: PathBuf,
}

/// A shell script that a guest has been given. Its results lie beside it.
pub(super) struct Script(PathBuf);

impl Guest {
    /// Does not wait: scripts that are started meanwhile run once it is up. It keeps the disk of an earlier boot.
    pub(super) fn boot(number: usize, sandbox: &Sandbox, switch: &Switch) -> Self {
        let files = repository().join("build/guest");
        assert!(files.join("initrd").exists(), "there is no guest to boot; run scripts/unpack-guest.sh");
        let directory = sandbox.make_folder(format!("guest{number}"));
        if !directory.join("disk").exists() {
            let mut mkfs = Command::new("/usr/sbin/mkfs.ext4");
            mkfs.args(["-q", "-E", "lazy_itable_init=0"]).arg(directory.join("disk")).arg("2G");
            crate::build::run(&mut mkfs);
        }

        let (usr, top) = (files.join("root/usr"), sandbox.path("").components().collect::<PathBuf>());
        let libraries = usr.join("lib/x86_64-linux-gnu");
        let mut qemu = Command::new(usr.join("bin/qemu-system-x86_64"));
        qemu.env("LD_LIBRARY_PATH", &libraries).env("QEMU_MODULE_DIR", libraries.join("qemu"));
        qemu.arg("-L").arg(usr.join("share/qemu")).arg("-L").arg(usr.join("share/seabios"));
        qemu.arg("-kernel").arg(files.join("vmlinuz")).arg("-initrd").arg(files.join("initrd"));
        let kernel = "console=ttyS0 quiet panic=-1 mitigations=off net.ifnames=0 tsc=reliable";
        qemu.arg("-append").arg(format!("{kernel} guest={number} sandbox={}", top.display()));
        // Emulation needs no device and no privilege, and works inside any virtual machine.
        // Without room for a second processor, QEMU leaves out the guest's memory barriers, though its devices
        // run in another thread. One wake-up that is lost for that would silence a device for good.
        let hardware = format!(
            "-nodefaults -display none -no-reboot -machine q35 -accel tcg -cpu max,-la57,-pku -m 1536
             -smp 1,maxcpus=2
             -chardev file,id=console,path=console,append=on -serial chardev:console
             -drive file=disk,format=raw,if=virtio,cache=unsafe
             -netdev socket,id=lan,udp={},localaddr={}:0
             -device virtio-net-pci,netdev=lan,romfile=,mac=52:54:00:00:00:{number:02x}
             -chardev stdio,id=shell -device virtio-serial-pci -device virtserialport,chardev=shell,nr=1",
            switch.address,
            switch.address_of(number)
        );
        qemu.args(hardware.split_whitespace());
        let mut share = |tag: &str, path: &Path, access: &str| {
            let options = format!("mount_tag={tag},security_model=none,multidevs=remap,readonly={access}");
            qemu.arg("-virtfs").arg(format!("local,path={},{options}", path.display()));
        };
        share("usr", Path::new("/usr"), "on");
        share("etc", Path::new("/etc"), "on");
        share("unpacked", &files.join("root"), "on");
        share("bin", &sandbox.path("bin"), "on");
        share("sandbox", &top, "off");
        let console = File::options().create(true).append(true).open(directory.join("console")).unwrap();
        qemu.current_dir(&directory).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(console);
        Self { qemu: sandbox.spawn(&mut qemu), directory }
    }

    /// Starts a script as the guest's root.
    pub(super) fn start(&mut self, text: &str) -> Script {
        let mut paths = (0..).map(|number| self.directory.join(format!("script{number}")));
        let path = paths.find(|path| !path.exists()).unwrap();
        fs::write(&path, text).unwrap();
        let name = path.display();
        let line =
            format!("(setsid sh {name} >{name}.out 2>{name}.err; echo $? >{name}.code) </dev/null &\n");
        self.qemu.stdin.as_mut().unwrap().write_all(line.as_bytes()).expect("the guest is running");
        Script(path)
    }

    /// Starts a command of [`Sandbox::command`], as the user who owns the sandbox.
    pub(super) fn spawn(&mut self, command: &Command) -> Script {
        let owner = self.directory.metadata().unwrap();
        let mut words = vec![format!("exec setpriv --reuid {} --regid {}", owner.uid(), owner.gid())];
        words.push("--clear-groups env --ignore-environment --chdir".into());
        words.extend(command.get_current_dir().map(|path| quoted(path.display())));
        for (name, value) in command.get_envs() {
            words.extend(value.map(|value| quoted(format_args!("{}={}", name.display(), value.display()))));
        }
        words.extend(
            [command.get_program()].into_iter().chain(command.get_args()).map(|it| quoted(it.display())),
        );
        self.start(&words.join(" "))
    }

    #[track_caller]
    pub(super) fn wait(&mut self, script: &Script) -> Outcome {
        patiently(&format!("{} to end", script.0.display()), || {
            assert!(self.qemu.try_wait().unwrap().is_none(), "the guest has stopped:\n{}", self.console());
            script.outcome()
        })
    }

    /// Runs a script as the guest's root, and asserts that it succeeds.
    #[track_caller]
    pub(super) fn run(&mut self, text: &str) -> Outcome {
        let script = self.start(text);
        self.wait(&script).exits_with(0)
    }

    pub(super) fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.qemu), signal).unwrap();
    }

    /// QEMU says nothing when it is killed.
    pub(super) fn state(&mut self) -> String {
        self.qemu.try_wait().ok().flatten().map_or("running".into(), |status| status.to_string())
    }

    pub(super) fn console(&self) -> String {
        read(&self.directory.join("console"))
    }
}

/// A power cut: what was only in the guest's page cache is gone.
impl Drop for Guest {
    fn drop(&mut self) {
        self.qemu.kill().and_then(|()| self.qemu.wait()).unwrap();
    }
}

impl Script {
    /// `None` while it runs.
    pub(super) fn outcome(&self) -> Option<Outcome> {
        let code = read(&self.0.with_extension("code")).strip_suffix('\n')?.parse().unwrap();
        Some(Outcome { code, stdout: self.stdout(), stderr: self.stderr() })
    }

    pub(super) fn stdout(&self) -> String {
        read(&self.0.with_extension("out"))
    }

    pub(super) fn stderr(&self) -> String {
        read(&self.0.with_extension("err"))
    }
}

/// Empty if there is no such file yet.
fn read(path: &Path) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
}

fn quoted(word: impl ToString) -> String {
    format!("'{}'", word.to_string().replace('\'', r"'\''"))
}
