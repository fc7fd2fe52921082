//! `cutline plan`. How near its prediction comes needs a quiet machine: see journal/plan.md.

use cutline_tests::Sandbox;

const MODEL: &str = r#"read input <link || exit; for path in out link "$1" "$PWD/log"; do echo $input >>"$path"; done
while sleep 0.05; do $2 step; done"#;

#[test]
fn a_trial_leaves_the_directory_alone_and_says_whether_cutline_pays() {
    let sandbox = Sandbox::default();
    sandbox.write("work/input", "one\n");
    std::os::unix::fs::symlink(sandbox.path("work/input"), sandbox.path("work/link")).unwrap();
    let plan = |options: &str, printing: &str| {
        let mut command = sandbox.cutline();
        command
            .args(["plan", "--trial", "4s"])
            .args(options.split(' '))
            .args(["-n", "2", "sh", "-c", MODEL, "sh"]);
        sandbox
            .run(command.arg(sandbox.path("work/named")).arg(printing).current_dir(sandbox.path("work")))
            .exits_with(0)
    };
    // A busy machine may measure any overhead, so neither verdict rests on that. Here the restarts take all the time.
    let estimate = plan("--json --nodes 500 --restart-cost 5m --restart-delay 6h", "echo").json();
    let figure = |name: &str| estimate[name].as_f64().unwrap();
    assert_eq!(figure("between_failures"), 6.0 * 3600.0);
    assert_eq!(figure("archive_bytes"), 5.0 * 500.0 * figure("state_bytes"));
    assert!(figure("state_bytes") > 1e5 && figure("recovery") > 1.0, "{estimate}");
    assert!(figure("goodput_with_spare") * (1.0 + figure("overhead")) > 0.5, "{estimate}");
    assert_eq!(estimate["pays"], true, "{estimate}");
    // A program that prints nothing cannot be timed.
    assert!(plan("--nodes 1 --failure-every 300d", "true").stdout.contains("cutline would not pay"));

    let names =
        Vec::from_iter(std::fs::read_dir(sandbox.path("work")).unwrap().flatten().map(|it| it.file_name()));
    assert_eq!((names.len(), &*sandbox.read("work/input")), (2, "one\n"), "{names:?}");
}
