//! Whole programs that know nothing of cutline or of these tests.

use cutline_tests::*;
use std::fs;

#[test]
fn the_coupled_climate_model_survives_node_losses() {
    let climate = Workload::new(3, example("ocean")).args("90").and(2, example("atmosphere"));
    climate.protected().nodes(3).survives_node_losses(3);
}

/// Runs for as long as the losses take; the plain run then does as many steps.
fn traffic_survives_node_losses(sizes: &str) {
    let traffic = Workload::new(4, example("traffic")).args("--state 32M --history 100K").args(sizes);
    let endless = traffic.clone().args("--steps 1000000 --until ../cues/hurry");
    let mut job = endless.protected().start_and_lose_nodes(3);
    // A lost life has printed steps that this one has yet to redo, and it must not stop short of them.
    job.prints(&format!("step {}:", job.stdout().lines().count() + 1));
    let stdout = job.finish().exits_with(0).stdout;
    let steps = stdout.matches("step").count();
    traffic.args(&format!("--rate 0 --steps {steps}")).assert_as_plain(&stdout, &job.sandbox);
}

#[test]
fn tiny_messages_survive_node_losses() {
    traffic_survives_node_losses("--sizes tiny --messages 3000");
}

#[test]
fn halos_survive_node_losses() {
    traffic_survives_node_losses("--sizes halo --messages 3000");
}

#[test]
fn megabyte_messages_survive_node_losses() {
    traffic_survives_node_losses("--sizes bulk --messages 20 --rate 200");
}

/// Runs for 20,000 steps, and on until the losses are over; the plain run then does as many.
#[test]
fn lammps_survives_ten_node_losses_with_identical_thermo_output() {
    let melt = fs::read_to_string("/usr/share/lammps/examples/melt/in.melt").expect("run scripts/setup.sh");
    // Each rank looks for the cue by itself, so they agree by a reduction.
    let every_digit_until_cued = "
        thermo_modify format float %.17g
        variable cue atom is_file(../cues/hurry)
        compute cued all reduce min v_cue
        variable done equal c_cued*(step>=20000)
        fix stop all halt 50 v_done > 0 message no
        run ${steps}";
    let script = melt.replace("run\t\t250", every_digit_until_cued);
    assert!(script.contains(every_digit_until_cued));
    let lammps = Workload::new(4, "lmp").args("-in in.melt -log none").input("in.melt", script);

    let endless = lammps.clone().args("-var steps 100000000");
    let mut job = endless.protected().interval("100ms").start_and_lose_nodes(10);
    // A lost life has printed steps that this one has yet to redo, and it must not stop short of them.
    let printed = thermo(&job.stdout()).lines().count();
    job.wait_until("a new step", |job| thermo(&job.stdout()).lines().count() > printed);
    let stdout = job.finish().exits_with(0).stdout;
    let steps = (thermo(&stdout).lines().count() - 1) * 50;
    assert!(steps >= 20000);
    lammps.args(&format!("-var steps {steps}")).comparing(thermo).assert_as_plain(&stdout, &job.sandbox);
}

/// The table between its heading and the timings.
///
/// A restore from before the set-up prints another time for that, and so the lines from there on come again. The rows that
/// were printed before must then begin the table too.
fn thermo(output: &str) -> String {
    let is_end = |line: &str| line.starts_with("Loop time") || line.starts_with("  create_atoms CPU");
    let (mut lines, mut table) = (output.split_inclusive('\n'), String::new());
    while lines.any(|line| line.trim_start().starts_with("Step")) {
        let again: String = lines.by_ref().take_while(|line| !is_end(line)).collect();
        assert!(again.starts_with(&table) || table.starts_with(&again), "{table}\ncame again as\n{again}");
        table = std::cmp::max_by_key(table, again, String::len);
    }
    table
}

#[test]
fn rows_that_follow_a_repeated_set_up_count_once() {
    let lost = "  create_atoms CPU = 0.001 seconds\n Step\n0 a\n50 b\n";
    let redone = "  create_atoms CPU = 0.103 seconds\n Step\n0 a\n50 b\n100 c\nLoop time\n";
    assert_eq!(thermo(&format!("{lost}{redone}")), "0 a\n50 b\n100 c\n");
}
