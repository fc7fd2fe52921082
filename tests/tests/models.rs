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

#[test]
fn lammps_survives_ten_node_losses_with_identical_thermo_output() {
    let melt = fs::read_to_string("/usr/share/lammps/examples/melt/in.melt").expect("run scripts/setup.sh");
    let every_digit = "thermo_modify format float %.17g\nrun 20000";
    let script = melt.replace("run\t\t250", every_digit);
    assert!(script.contains(every_digit));

    let lammps = Workload::new(4, "lmp").args("-in in.melt -log none").input("in.melt", script);
    let job = lammps.comparing(thermo).protected().interval("100ms").survives_node_losses(10);
    assert_eq!(thermo(&job.stdout()).lines().count(), 1 + 20000 / 50);
}

/// The table between its heading and the timings.
fn thermo(output: &str) -> String {
    let table =
        output.split_inclusive('\n').skip_while(|line| !line.trim_start().starts_with("Step")).skip(1);
    table.take_while(|line| !line.starts_with("Loop time")).collect()
}
