//! Ranks that move to a spare get the files and the standard input that they would have had, also if there is no commit
//! yet, or the run stops and names the difference.

use cutline_tests::*;

/// Two ranks on machines with their own disks, each of which starts with what `setup` makes, and gives its command the
/// text of `given.log`. The spare comes later, and its directory has had `change`. Returns when rank 0 has moved there,
/// and the ranks may run `last`.
fn move_to_a_spare(setup: &str, change: &str, last: &str, commits: bool) -> Cluster {
    move_after("", setup, change, last, commits)
}

/// Unless `first` is empty, the ranks run it on their first machines, and each prints a line when it has done so.
fn move_after(first: &str, setup: &str, change: &str, last: &str, commits: bool) -> Cluster {
    let script = format!("{first}until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done; {last}");
    let cluster = Cluster::new(&Workload::new(2, "bash").arg("-c").arg(&script), 2, 1);
    let views = cluster.sandbox.make_folder("views");
    for (machine, change) in [(0, "true"), (1, "true"), (2, change)] {
        let script = format!("set -e; mkdir {machine}; cd {machine}; echo 60 >given.log; {setup}; {change}");
        let mut command = cluster.sandbox.command("sh");
        cluster.sandbox.run(command.args(["-c", &script]).current_dir(&views)).exits_with(0);
    }
    let cluster = cluster.with_views(views).after_shell("exec <<<$(cat given.log); [ -d run ] && cd run");
    let mut cluster = cluster.options("--interval off");
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the ranks", |cluster| cluster.all("rank_started").len() >= 2);
    cluster.start(2);
    cluster.wait_until("the spare", |cluster| cluster.all("node_up").len() >= 3);
    cluster.etcd_members(3);
    cluster
        .wait_until("their lines", |it| first.is_empty() || it.sandbox.read("stdout").lines().count() == 2);
    commits.then(|| cluster.cutline(0, "snapshot").exits_with(0));
    cluster.kill(cluster.machine_of(0));
    cluster.wait_until("the restore", |cluster| !cluster.all("restore_finished").is_empty());
    cluster.hurry();
    cluster
}

fn stops_and_names(mut cluster: Cluster, name: &str) {
    cluster.all_exit_with(65);
    assert!((0..3).any(|machine| cluster.stderr(machine).contains(name)));
}

#[test]
fn a_stale_copy_stops_a_run_that_has_no_commit() {
    if in_namespaces() {
        let cluster = move_to_a_spare("mkdir in; echo 1 >in/sst", "echo 2 >in/sst", "cat in/sst", false);
        stops_and_names(cluster, "work/in/sst");
    }
}

#[test]
fn a_missing_file_among_more_than_the_ledger_has_room_for_stops_a_run_that_has_no_commit() {
    if in_namespaces() {
        let setup = "touch restart; seq 4200 | xargs touch";
        stops_and_names(
            move_to_a_spare(setup, "rm restart", "[ -e restart ] || echo cold", false),
            "work/restart",
        );
    }
}

#[test]
fn what_the_program_ignores_or_overwrites_may_differ_in_a_run_that_has_no_commit() {
    if in_namespaces() {
        let setup = "mkdir data; echo hills >data/terrain; echo old >result";
        let change = "echo older >result; echo 30 >given.log; touch notes data/slurm-7.out";
        let last = "read a <data/terrain; echo data/t* $a >result; cat result";
        let mut cluster = move_to_a_spare(setup, change, last, false);
        cluster.all_exit_with(0);
        assert_eq!(cluster.sandbox.read("stdout"), "data/terrain hills\n".repeat(2));
    }
}

#[test]
fn a_file_that_is_missing_from_a_directory_which_was_never_listed_stops_the_run() {
    if in_namespaces() {
        let setup = "mkdir run options; touch options/warm";
        let last = "[ -e ../options/warm ] || echo cold";
        stops_and_names(move_to_a_spare(setup, "rm options/warm", last, true), "options/warm");
    }
}

#[test]
fn so_does_one_that_is_missing_further_away() {
    if in_namespaces() {
        let (setup, last) =
            ("mkdir -p run far/away; touch far/away/warm", "[ -e ../far/away/warm ] || echo cold");
        stops_and_names(move_to_a_spare(setup, "rm far/away/warm", last, true), "was not listed");
    }
}

/// B21.
#[test]
fn another_version_of_a_python_package_that_is_in_use_stops_the_run_and_a_true_copy_does_not() {
    for version in if in_namespaces() { &["1", "2"][..] } else { &[] } {
        let setup =
            "mkdir -p run site-packages/ice; cd site-packages/ice; echo 1 >first.py; echo 1 >later.py";
        let change = format!("mkdir __pycache__ ../other; echo {version} >later.py");
        let read = |name| format!("cat ../site-packages/ice/{name}.py; ls ../site-packages/ice >/dev/null; ");
        let mut cluster = move_after(&read("first"), setup, &change, &read("later"), true);
        if *version == "1" { cluster.all_exit_with(0) } else { stops_and_names(cluster, "ice/later.py") }
    }
}

#[test]
fn a_later_segment_stops_at_a_restart_file_that_has_stayed_on_a_lost_machine() {
    if in_namespaces() {
        let last = "if [ -e ice ]; then cat ocean; else echo 2 >ice; fi";
        let mut cluster = move_to_a_spare("echo 1 >ocean", "echo 0 >ocean", last, true);
        let survivors = cluster.machines();
        cluster.all_exit_with(0);
        survivors.into_iter().for_each(|machine| cluster.start(machine));
        stops_and_names(cluster, "work/ocean, which was different");
    }
}

#[test]
fn so_does_one_that_only_lists_its_directory() {
    if in_namespaces() {
        let last = "if [ -e ice ]; then ls restarts; else echo 2 >ice; fi";
        let mut cluster =
            move_to_a_spare("mkdir restarts; echo 1 >restarts/year1", "rm restarts/year1", last, true);
        let survivors = cluster.machines();
        cluster.all_exit_with(0);
        survivors.into_iter().for_each(|machine| cluster.start(machine));
        stops_and_names(cluster, "restarts/year1, which was different");
    }
}

const READS: &str = "[ $PMI_RANK = 1 ] || { read dt; echo dt=$dt; }";

#[test]
fn other_standard_input_stops_a_run_that_has_no_commit() {
    if in_namespaces() {
        stops_and_names(move_to_a_spare("true", "echo 30 >given.log", READS, false), "standard input");
    }
}

#[test]
fn other_standard_input_that_was_unread_at_the_snapshot_stops_the_run() {
    if in_namespaces() {
        stops_and_names(move_to_a_spare("true", "echo 30 >given.log", READS, true), "standard input");
    }
}

/// Like [`move_to_a_spare`] without a commit, but the ranks run `first` at once, and each command comes after `prelude`.
/// The ranks work in `run`, and `../data` does not travel.
fn begin_again_on_a_spare(prelude: &'static str, change: &str, first: &str, last: &str) -> Cluster {
    let script = format!("{first}; until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done; {last}");
    let cluster = Cluster::new(&Workload::new(2, "bash").arg("-c").arg(&script), 2, 1);
    let views = cluster.sandbox.make_folder("views");
    for (machine, change) in [(0, "true"), (1, "true"), (2, change)] {
        let setup = "mkdir run data; echo hills >data/terrain; echo 1 >data/sst";
        let script = format!("set -e; mkdir {machine}; cd {machine}; {setup}; {change}");
        let mut command = cluster.sandbox.command("sh");
        cluster.sandbox.run(command.args(["-c", &script]).current_dir(&views)).exits_with(0);
    }
    let mut cluster = cluster.with_views(views).after_shell(prelude).options("--interval off");
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.wait_until("the ranks", |cluster| cluster.all("rank_started").len() >= 2);
    cluster.start(2);
    cluster.wait_until("the spare", |cluster| cluster.all("node_up").len() >= 3);
    cluster.etcd_members(3);
    let logs = cluster.disk(0).join("logs");
    let noted = format!("grep -qr 'ledger has the checksums of 4 ' {}", logs.display());
    let wait = format!("[ '{first}' = true ] || until {noted}; do sleep 0.05; done");
    cluster.sandbox.run(cluster.sandbox.command("sh").args(["-c", &wait])).exits_with(0);
    cluster.kill(cluster.machine_of(0));
    cluster.wait_until("the restore", |cluster| !cluster.all("restore_finished").is_empty());
    cluster.hurry();
    cluster
}

const TERRAIN: &str = "cat ../data/terrain";

#[test]
fn a_stale_copy_outside_the_directories_that_travel_stops_a_run_that_has_no_commit() {
    if in_namespaces() {
        let cluster = begin_again_on_a_spare("cd run", "echo 2 >data/sst", TERRAIN, "cat ../data/sst");
        stops_and_names(cluster, "data/sst, which is not the same");
    }
}

#[test]
fn and_so_does_a_missing_one() {
    if in_namespaces() {
        let cluster = begin_again_on_a_spare("cd run", "rm data/sst", TERRAIN, "cat ../data/sst; true");
        stops_and_names(cluster, "data/sst, which is missing");
    }
}

#[test]
fn and_one_in_a_directory_from_which_nothing_had_been_read() {
    if in_namespaces() {
        let cluster = begin_again_on_a_spare("cd run", "echo 2 >data/sst", "true", "cat ../data/sst");
        stops_and_names(cluster, "data/sst, which lies in a directory that was not listed");
    }
}

#[test]
fn true_copies_outside_the_directories_that_travel_stop_no_run() {
    if in_namespaces() {
        begin_again_on_a_spare("cd run", "touch data/notes", TERRAIN, "cat ../data/sst").all_exit_with(0);
    }
}

#[test]
fn nor_does_a_script_that_removes_one_after_the_ranks_have_read_it() {
    if in_namespaces() {
        let last = "cat ../data/sst; echo read $PMI_RANK; until [ -e $TEST_CUES/swept ]; do sleep 0.05; done";
        let mut cluster = begin_again_on_a_spare("cd run", "true", TERRAIN, last);
        let logs = cluster.disk(2).join("logs");
        let is_compared = format!("grep -qr ' 2 inputs that do not travel are true' {}", logs.display());
        let sweep = format!(
            "until grep -q 'read 0' stdout && {is_compared}; do sleep 0.05; done; rm views/2/data/sst; touch cues/swept"
        );
        let mut command = cluster.sandbox.command("sh");
        cluster
            .sandbox
            .run(command.args(["-c", &sweep]).current_dir(cluster.sandbox.path(".")))
            .exits_with(0);
        cluster.all_exit_with(0);
    }
}

#[test]
fn a_spare_without_standard_input_stops_a_run_whose_input_was_still_to_come() {
    if in_namespaces() {
        let prelude =
            "cd run; mkfifo ../pipe; if [ -e ../spare ]; then exec </dev/null; else exec <>../pipe; fi";
        stops_and_names(begin_again_on_a_spare(prelude, "touch spare", "true", READS), "standard input");
    }
}

/// The flags lie outside the working directory, and the ranks have only looked for one there.
fn move_and_look_for_another_flag(change: &str) -> Cluster {
    let (setup, last) = ("mkdir run flags; touch flags/2", "[ -e ../flags/2 ]; [ -e ../flags/3 ]; true");
    move_after("[ -e ../flags/1 ]; echo looked; ", setup, change, last, true)
}

#[test]
fn a_flag_that_the_first_machine_lacked_too_may_be_missing_on_a_spare() {
    if in_namespaces() {
        move_and_look_for_another_flag("true").all_exit_with(0);
    }
}

#[test]
fn a_flag_that_only_the_first_machine_had_stops_the_run() {
    if in_namespaces() {
        stops_and_names(move_and_look_for_another_flag("rm flags/2"), "flags/2");
    }
}

/// B807. The machines share their mounts, as nodes of one host do, and each works in `nodes/ADDRESS/run`. Returns when rank 0
/// has moved after a commit, and the ranks may run `last`. The spare's directory has had `change` by then.
fn move_on_one_host(change: &str, last: &str) -> Cluster {
    const PRELUDE: &str =
        "node=$(sed 's/.*--listen \\([^:]*\\).*/\\1/' <<<\"$*\"); mkdir -p ../nodes/$node/{run,data}
        cd ../nodes/$node; echo hills >data/terrain; echo 1 >data/sst; cd run";
    move_between_trees(PRELUDE, change, last)
}

fn move_between_trees(prelude: &'static str, change: &str, last: &str) -> Cluster {
    let wait = "until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done";
    let script = format!("cat $(realpath ../../../other/notes); {TERRAIN}; {wait}; {last}");
    let cluster = Cluster::new(&Workload::new(2, "bash").arg("-c").arg(&script), 2, 1);
    cluster.sandbox.write("common", "for all");
    cluster.sandbox.write("other/notes", "");
    cluster.sandbox.write("other/sst", "2\n");
    cluster.sandbox.write("linked/terrain", "hills\n");
    cluster.sandbox.write("linked/sst", "1\n");
    let mut cluster = cluster.after_shell(prelude).options("--interval off");
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.wait_until("their lines", |it| it.sandbox.read("stdout").lines().count() == 2);
    cluster.start(2);
    cluster.wait_until("the spare", |cluster| cluster.all("node_up").len() >= 3);
    cluster.etcd_members(3);
    cluster.cutline(0, "snapshot").exits_with(0);
    let first = cluster.machine_of(0);
    let folder = |machine| cluster.sandbox.path(format!("nodes/{}", cluster.lan.host(machine)));
    let mut command = cluster.sandbox.command("sh");
    command.env("CUTLINE", cluster.sandbox.cutline().get_program());
    command.args(["-c", change]).env("FIRST", folder(first)).current_dir(folder(2));
    cluster.sandbox.run(&mut command).exits_with(0);
    cluster.kill(first);
    cluster.wait_until("the restore", |cluster| !cluster.all("restore_finished").is_empty());
    cluster.hurry();
    cluster
}

#[test]
fn a_stale_copy_beside_the_working_directory_stops_the_run_on_one_host_too() {
    if in_namespaces() {
        let cluster = move_on_one_host("echo 2 >data/sst", "cat ../data/sst");
        stops_and_names(cluster, "data/sst, which is not the same");
    }
}

#[test]
fn so_it_does_if_the_program_has_resolved_the_path_itself() {
    if in_namespaces() {
        let cluster = move_on_one_host("echo 2 >data/sst", "cat $(realpath ../data/sst)");
        stops_and_names(cluster, "data/sst, which is not the same");
    }
}

#[test]
fn the_original_that_it_is_compared_with_may_be_gone() {
    if in_namespaces() {
        let last = "[ $PMI_RANK = 1 ] || cat ../data/terrain ../data/sst";
        let cluster = move_on_one_host("rm -r $FIRST/data; echo 2 >data/sst", last);
        stops_and_names(cluster, "data/sst, which is not the same");
    }
}

#[test]
fn a_true_copy_beside_the_working_directory_stops_no_run() {
    if in_namespaces() {
        move_on_one_host("true", "cat ../data/sst").all_exit_with(0);
    }
}

#[test]
fn nor_does_a_file_that_is_above_both_directories_or_only_the_spares_and_named_by_its_whole_path() {
    if in_namespaces() {
        let last = "cat ../../../common $(cat ../../../list)";
        move_on_one_host("rm -r $FIRST/data; touch data/extra; realpath data/extra >../../list", last)
            .all_exit_with(0);
    }
}

/// B914.
#[test]
fn nor_does_one_that_both_have_reached_through_a_link_of_which_the_first_has_gone() {
    const PRELUDE: &str =
        "node=$(sed 's/.*--listen \\([^:]*\\).*/\\1/' <<<\"$*\"); mkdir -p ../nodes/$node/run
        cd ../nodes/$node; ln -s ../../linked data; cd run";
    if in_namespaces() {
        move_between_trees(PRELUDE, "rm $FIRST/data", "cat ../data/sst").all_exit_with(0);
    }
}

/// B922.
#[test]
fn but_a_link_that_leads_elsewhere_does_although_the_job_knows_that_place() {
    const PRELUDE: &str =
        "node=$(sed 's/.*--listen \\([^:]*\\).*/\\1/' <<<\"$*\"); mkdir -p ../nodes/$node/run
        cd ../nodes/$node; ln -s ../../linked data; cd run";
    if in_namespaces() {
        let cluster =
            move_between_trees(PRELUDE, "rm $FIRST/data; ln -sfn ../../other data", "cat ../data/sst");
        stops_and_names(cluster, "data/sst, which is not");
    }
}

/// B933.
#[test]
fn a_new_disks_stale_copy_stops_the_run_every_time_until_it_is_mended() {
    if !in_namespaces() {
        return;
    }
    let script = "echo began >>log; until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done; cat input";
    let workload = Workload::new(2, "bash").arg("-c").arg(script).input("input", "7\n");
    let (mut cluster, _) = Cluster::new(&workload, 2, 0).on_own_disks();
    cluster.etcd_members(2);
    cluster.fresh_commit();
    cluster.cut_power();
    let lay = |cluster: &Cluster, before: &str, value: u32| {
        let script = format!("set -e; cd ../views; for n in 0 1; do {before}; echo {value} >$n/input; done");
        cluster.sandbox.run(cluster.sandbox.command("sh").args(["-c", &script])).exits_with(0);
    };
    lay(&cluster, "rm -r $n; mkdir $n", 8);
    cluster.hurry();
    let mut cluster = cluster.options("--interval off");
    for _ in 0..2 {
        (0..2).for_each(|machine| cluster.start(machine));
        cluster.all_exit_with(65);
    }
    lay(&cluster, "true", 7);
    let before = cluster.sandbox.read("stdout").len();
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.all_exit_with(0);
    assert_eq!(&cluster.sandbox.read("stdout")[before..], "7\n7\n");
}

/// B1167. The first run is refused only when it has used the whole of its inputs.
#[test]
fn what_a_refused_run_has_found_in_the_place_of_its_inputs_is_not_replayed_once_they_are_mended() {
    if !in_namespaces() {
        return;
    }
    let script = "echo began >>log; until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done
        echo $(stat -c %s in/a) $(cat in/a in/b) in/* >result";
    let workload = Workload::new(2, "bash").arg("-c").arg(script).input("in/a", "7\n").input("in/b", "9\n");
    let (mut cluster, views) = Cluster::new(&workload, 2, 0).on_own_disks();
    cluster.etcd_members(2);
    cluster.fresh_commit();
    cluster.cut_power();
    cluster.hurry();
    let mut cluster = cluster.options("--interval off");
    let stale = "rm -r $n; mkdir -p $n/in; echo 88 >$n/in/a";
    for (change, code) in [(stale, 65), ("echo 7 >$n/in/a; echo 9 >$n/in/b", 0)] {
        let script = format!("cd ../views; for n in 0 1; do {change}; done");
        cluster.sandbox.run(cluster.sandbox.command("sh").args(["-ec", &script])).exits_with(0);
        (0..2).for_each(|machine| cluster.start(machine));
        cluster.all_exit_with(code);
    }
    for result in ["0/result", "1/result"] {
        assert_eq!(std::fs::read_to_string(views.join(result)).unwrap(), "2 7 9 in/a in/b\n");
    }
}

/// B951.
#[test]
fn a_link_counts_as_it_was_at_the_snapshot_that_is_restored() {
    const PRELUDE: &str =
        "node=$(sed 's/.*--listen \\([^:]*\\).*/\\1/' <<<\"$*\"); mkdir -p ../nodes/$node/run
        cd ../nodes/$node; ln -s ../../linked data; cd run";
    let change =
        "set -e; ln -sfn ../../other $FIRST/data; $CUTLINE snapshot --dir ../../machine0; rm $FIRST/data";
    if in_namespaces() {
        stops_and_names(move_between_trees(PRELUDE, change, "cat ../data/sst"), "data/sst, which is not");
    }
}

/// B962.
#[test]
fn a_shared_input_may_lie_behind_several_links_that_have_gone() {
    const PRELUDE: &str =
        "node=$(sed 's/.*--listen \\([^:]*\\).*/\\1/' <<<\"$*\"); mkdir -p ../nodes/$node/run
        cd ../nodes/$node; ln -s ../../linked current; ln -s current data; ln -s data/sst sst; cd run";
    if in_namespaces() {
        let change = "cd $FIRST; rm current data sst";
        move_between_trees(PRELUDE, change, "cat ../data/sst ../sst").all_exit_with(0);
    }
}

/// B916.
#[test]
fn the_size_of_a_stale_copy_stops_the_run_on_one_host() {
    if in_namespaces() {
        let cluster = move_on_one_host("echo 22 >data/sst", "stat -c %s ../data/sst");
        stops_and_names(cluster, "data/sst, which is not the same");
    }
}

/// Two machines with their own disks are suspended once the ranks have run `first` in `run`. For each case, the job is then
/// resumed on new disks that have had `change`, and the ranks run `last`. A case with a message stops, and only the last may not.
fn resume_on_new_disks(setup: &str, first: &str, cases: &[(&str, &str, Option<&str>)]) {
    let script = format!(
        "{first}; echo ready; until [ -e $TEST_CUES/hurry ]; do sleep 0.05; done; . $TEST_CUES/last; true"
    );
    let cluster = Cluster::new(&Workload::new(2, "bash").arg("-c").arg(&script), 2, 0);
    let lay = |cluster: &Cluster, views: &str, change: &str| {
        let script = format!(
            "for n in 0 1; do (mkdir -p ../{views}/$n/run; cd ../{views}/$n; {setup}; {change}); done"
        );
        cluster.sandbox.run(cluster.sandbox.command("sh").args(["-ec", &script])).exits_with(0);
        cluster.sandbox.path(views)
    };
    let views = lay(&cluster, "views", "true");
    let mut cluster = cluster.with_views(views).after_shell("cd run").options("--interval off");
    (0..2).for_each(|machine| cluster.start(machine));
    cluster.wait_until("their lines", |it| it.sandbox.read("stdout").lines().count() == 2);
    cluster.cutline(0, "suspend").exits_with(0);
    cluster.all_exit_with(75);
    cluster.hurry();
    for (number, (change, last, message)) in cases.iter().enumerate() {
        let views = lay(&cluster, &format!("views{number}"), change);
        cluster = cluster.with_views(views);
        cluster.sandbox.write("cues/last", last);
        (0..2).for_each(|machine| cluster.start(machine));
        cluster.all_exit_with(message.map_or(0, |_| 65));
        let said = cluster.stderr(0) + &cluster.stderr(1);
        assert!(message.is_none_or(|it| said.contains(it)), "{last}: {said}");
    }
}

/// B916.
#[test]
fn a_look_at_what_nothing_vouches_for_stops_the_run() {
    if in_namespaces() {
        let cases = [
            (
                "echo 22 >data/sst",
                "stat -c %s ../data/sst",
                Some("data/sst, which lies in a directory that was not"),
            ),
            (
                "touch -d +1hour data/ahead",
                "cat ../data/ahead",
                Some("data/ahead, which lies in a directory"),
            ),
            ("mkdir restart", "[ -d ../restart ]", Some("restart, which was not there")),
            ("rm data/sst", "echo ../data/*", Some("data, which is not known to hold the same names")),
        ];
        resume_on_new_disks("mkdir data; echo 1 >data/sst", "true", &cases);
    }
}

/// B39.
#[test]
fn a_missing_file_stops_the_run_whatever_its_name_and_answers_that_are_the_same_do_not() {
    if in_namespaces() {
        let looks = "[ -s ../data/sst -a -d ../restart -a ! -e ../restart/.lock ]; : ../restart/*";
        let cases = [
            ("rm .warm", "[ -e ../.warm ]", Some(".warm, which is missing")),
            ("rm restart/tune.py", "[ -e ../restart/tune.py ]", Some("tune.py, which is missing")),
            ("touch restart/job.log", &format!("{looks}; [ -e ../.modelrc ]; realpath ../data/sst"), None),
        ];
        resume_on_new_disks(
            "mkdir data restart; echo 1 >data/sst; touch .warm restart/tune.py",
            looks,
            &cases,
        );
    }
}

/// B39.
#[test]
fn a_file_for_which_the_ledger_had_no_room_stops_a_run_that_has_no_commit() {
    if in_namespaces() {
        let prelude = "cd data; touch 1; perl -e 'link 1, $_ for 2..4200'; cd ../run";
        let cluster = begin_again_on_a_spare(
            prelude,
            "echo 2 >data/sst",
            "cat ../data/terrain ../data/1",
            "cat ../data/sst",
        );
        stops_and_names(cluster, "sst, which lies in a directory that was not listed whole");
    }
}

/// B31.
#[test]
fn a_spares_input_is_not_taken_for_what_was_still_to_come() {
    if in_namespaces() {
        let prelude = "cd run; mkfifo ../pipe; exec <>../pipe; [ ! -e ../spare ] || echo 30 >../pipe";
        stops_and_names(begin_again_on_a_spare(prelude, "touch spare", "true", READS), "which had not ended");
    }
}

/// B139. Each look is a new process's, which remembers nothing.
#[test]
fn a_spares_own_directories_have_the_numbers_and_the_times_of_birth_of_the_first_machines() {
    if in_namespaces() {
        let look = "$(stat -c '%i %.9W' . d* d*/inner)";
        let (first, last) = (format!("before={look}; echo seen; "), format!("[ \"$before\" = \"{look}\" ]"));
        move_after(&first, "mkdir -p $(seq -f d%g/inner 40)", "true", &last, true).all_exit_with(0);
    }
}

/// B139, which is open. When this fails, the bug is fixed, and 0 is the code to expect.
#[test]
fn a_directory_from_which_nothing_was_read_still_has_another_number_on_a_spare() {
    if in_namespaces() {
        let look = "$(stat -c %i ../data/deep)";
        let (first, last) =
            (format!("before={look}; echo seen; "), format!("[ \"$before\" = \"{look}\" ] || exit 7"));
        move_after(&first, "mkdir -p run data/deep", "true", &last, true).all_exit_with(7);
    }
}

/// B139. The ranks work in `run`, so `data` does not travel.
#[test]
fn and_so_have_its_inputs_and_the_directories_from_which_the_job_has_read() {
    if in_namespaces() {
        let look = "$(stat -c '%i %.9W' input ../data ../data/sst)";
        let first = format!("read <../data/sst; before={look}; echo seen; ");
        let setup = "mkdir run data; echo 1 | tee run/input >data/sst";
        move_after(&first, setup, "true", &format!("[ \"$before\" = \"{look}\" ]"), true).all_exit_with(0);
    }
}
