//! Random faults on a cluster, two at a time, for as long as one cares to wait.
//!
//! `SEED=3 cargo test -p cutline-tests --test cluster_soak -- --ignored`. The seed fixes the faults, and the
//! machine their timing.

use cutline_tests::*;
use fastrand::Rng;
use rustix::process::kill_process;
use std::thread::sleep;
use std::time::Duration;

const ROUNDS: usize = 10;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Freeze,
    Unplug,
    Mute,
    Deafen,
    CutFromNeighbour,
    KillEtcd,
    Kill,
    Destroy,
    CutPowerAndWipe,
}

use Fault::*;
/// Those that lose no disk come first.
const FAULTS: [Fault; 9] =
    [Freeze, Unplug, Mute, Deafen, CutFromNeighbour, KillEtcd, Kill, Destroy, CutPowerAndWipe];

fn strike(cluster: &mut Cluster, fault: Fault, machine: usize, size: usize) {
    match fault {
        Freeze => cluster.freeze(machine),
        Unplug => cluster.lan.unplug(machine),
        Mute => cluster.lan.cut_one_way(&[machine], &Lan::all_but(machine)),
        Deafen => cluster.lan.cut_one_way(&Lan::all_but(machine), &[machine]),
        CutFromNeighbour => cluster.lan.cut(&[machine], &[(machine + 1) % size]),
        KillEtcd => {
            cluster.processes(machine, "etcd").iter().for_each(|&it| _ = kill_process(it, Signal::KILL))
        }
        Kill => cluster.kill(machine),
        Destroy => cluster.destroy(machine),
        CutPowerAndWipe => {
            cluster.cut_power();
            cluster.wipe(machine);
        }
    }
}

#[test]
#[ignore = "takes three minutes"]
fn any_two_faults_of_which_at_most_one_loses_a_disk() {
    assert!(Lan::can_fail());
    let seed = std::env::var("SEED").map_or(0, |seed| seed.parse().unwrap());
    let mut dice = Rng::with_seed(seed);
    let (nodes, spares) = [(2, 0), (2, 1), (3, 1), (2, 2), (4, 4)][seed as usize % 5];
    let size = nodes + spares;
    let mut cluster = Cluster::new(&Workload::new(4, program("cluster/chatter")), nodes, spares).running();
    for _ in 0..ROUNDS {
        let mut faults = [FAULTS[dice.usize(..7)], FAULTS[dice.usize(..9)]];
        dice.shuffle(&mut faults);
        for fault in faults {
            let Some(machine) = dice.choice(cluster.machines()) else { break };
            let pause = Duration::from_millis(dice.u64(..7000));
            println!("{fault:?} on machine {machine}, and then {pause:?}");
            strike(&mut cluster, fault, machine, size);
            sleep(pause);
        }
        cluster.lan.heal();
        let survivors = cluster.machines();
        (0..size).for_each(|it| if survivors.contains(&it) { cluster.thaw(it) } else { cluster.start(it) });
        cluster.fresh_commit();
    }
    let mut reported = None;
    for event in cluster.events() {
        if event.is("snapshot_committed") || event.is("restore_started") {
            assert!(event.snapshot() >= reported, "{event:?} came after the commit of {reported:?}");
            reported = event.snapshot();
        }
    }
    // A machine that is still finding its way back when the job ends would wait for ever.
    sleep(Duration::from_secs(5));
    cluster.ends_as_a_plain_run();
}
