//! `cutline plan`. How near its prediction comes needs a quiet machine: see journal/plan.md.

use cutline_tests::Sandbox;

const MODEL: &str = r#"read input <link || exit; for path in out link "$1" "$PWD/log" ../work/up "$(cat pointer)"; do echo $input >>"$path"; done
while sleep 0.05; do echo step; done"#;

#[test]
fn a_trial_leaves_the_directory_alone_and_says_whether_cutline_pays() {
    let sandbox = Sandbox::default();
    sandbox.write("work/input", "one\n");
    std::os::unix::fs::symlink(sandbox.path("work/input"), sandbox.path("work/link")).unwrap();
    sandbox.write("work/pointer", sandbox.path("work/input").to_str().unwrap());
    let plan = |options: &str| {
        let mut command = sandbox.cutline();
        command
            .args(["plan", "--trial", "4s"])
            .args(options.split(' '))
            .args(["-n", "2", "sh", "-c", MODEL, "sh"]);
        sandbox.run(command.arg(sandbox.path("work/named")).current_dir(sandbox.path("work"))).exits_with(0)
    };
    let estimate = plan("--json --nodes 500 --restart-cost 5m --restart-delay 3h").json();
    let figure = |name: &str| estimate[name].as_f64().unwrap();
    assert_eq!(figure("between_failures"), 6.0 * 3600.0);
    assert_eq!(figure("archive_bytes"), 5.0 * 500.0 * figure("state_bytes"));
    assert!(figure("state_bytes") > 1e5 && figure("recovery") > 1.0, "{estimate}");
    assert_eq!(estimate["pays"], true, "{estimate}");
    assert!(plan("--nodes 1 --failure-every 300d").stdout.contains("cutline would not pay"));

    let names =
        Vec::from_iter(std::fs::read_dir(sandbox.path("work")).unwrap().flatten().map(|it| it.file_name()));
    assert_eq!((names.len(), &*sandbox.read("work/input")), (3, "one\n"), "{names:?}");
}

#[test]
fn without_user_namespaces_a_trial_runs_only_in_a_directory_that_it_may_spoil() {
    let sandbox = Sandbox::default();
    sandbox.write("input", "one\n");
    let forbid = "echo 1 >/proc/sys/user/max_user_namespaces; exec unshare --map-user=1 --map-group=1 \"$@\"";
    let plan = |options: &[&str]| {
        let mut command = sandbox.command("unshare");
        command
            .args(["-r", "sh", "-ec", forbid, "sh"])
            .arg(sandbox.cutline().get_program())
            .args(["plan", "--trial", "2s"]);
        let model = "read input <../input || exit; echo $input >out; while sleep 0.05; do echo step; done";
        sandbox
            .run(command.args(options).args(["-n", "2", "sh", "-c", model]).current_dir(sandbox.path("work")))
    };
    plan(&[]).exits_with(2).says("cutline plan --disposable");
    plan(&["--disposable"]).exits_with(0);
}
