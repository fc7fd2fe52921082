//! Which faults strike, whom, and when. A seed fixes all that; the machine that runs the test adds the timing.

use fastrand::Rng;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    KillRank,
    KillEtcd,
    /// The machine loses power, and with it what it had not synced.
    Kill,
    Freeze,
    /// Every machine loses power, and so does the shared file system.
    CutPower,
    Suspend,
    Destroy,
    /// A machine comes back with what its disk held long ago. Not the target: the one whose disk was put by.
    OldDisk,
    /// Bits flip in all the pieces that the machine holds, and a rank is killed so that they are needed.
    Rot,
    CutPowerAndWipe,
    Unplug,
    Mute,
    Deafen,
    CutFromNeighbour,
    ResetConnections,
    /// The whole network is slow, so that a second copy comes well after the first.
    Throttle,
    /// Until the job has been restored.
    StopRank,
    /// The disk of a host's `--dir`, until the job has been restored without it and has committed.
    HangDisk,
    /// These three last until the round is mended.
    SlowDisk,
    SlowLink,
    /// For the machine's ranks.
    SlowProcessor,
}

use Fault::*;
#[rustfmt::skip]
const FAULTS: [Fault; 18] = [
    KillRank, KillEtcd, Kill, Kill, Freeze, CutPower, Suspend, Destroy, Destroy, OldDisk, Rot, CutPowerAndWipe,
    Unplug, Mute, Deafen, CutFromNeighbour, ResetConnections, Throttle,
];
/// See `crates/node/agent/src/fault.rs`.
const SNAPSHOT_POINTS: [&str; 6] =
    ["prepared", "counted", "saved", "copied", "before_commit", "after_commit"];
pub(super) const RESTORE_POINTS: [&str; 3] = ["stopped", "rewound", "loaded"];

impl Fault {
    pub(super) fn loses_a_disk(self) -> bool {
        matches!(self, Destroy | OldDisk | Rot | CutPowerAndWipe)
    }

    pub(super) fn needs_a_lan(self) -> bool {
        matches!(self, Unplug | Mute | Deafen | CutFromNeighbour | ResetConnections | Throttle | SlowLink)
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Target {
    Coordinator,
    /// A machine that runs ranks, and is not the coordinator.
    Worker,
    /// Counted among those that are running, round and round.
    Machine(usize),
    /// The machine that runs this rank.
    HostOf(usize),
    /// Whoever gets there first, at that very moment. Only for a healthy job, which is sure to get there.
    At(&'static str),
}

#[derive(Clone, Copy, Debug)]
pub struct Blow {
    pub fault: Fault,
    pub target: Target,
    /// Until the next blow, or until all is mended.
    pub pause: Duration,
}

impl Blow {
    pub fn new(fault: Fault, target: Target) -> Self {
        Self { fault, target, pause: Duration::ZERO }
    }

    pub fn lasting(self, pause_ms: u64) -> Self {
        Self { pause: Duration::from_millis(pause_ms), ..self }
    }

    /// One or two blows, which lose one disk at most: two copies promise no more.
    pub fn round(dice: &mut Rng) -> Vec<Self> {
        let mut first = Self::random(dice);
        if dice.bool() {
            let points = [&SNAPSHOT_POINTS[..], &RESTORE_POINTS].concat();
            first.target = Target::At(points[dice.usize(..points.len())]);
        }
        let second = Self::random(dice);
        let fits = second.fault != Suspend && !(first.fault.loses_a_disk() && second.fault.loses_a_disk());
        [first].into_iter().chain(fits.then_some(second)).collect()
    }

    /// A machine that limps, for so long that it is sometimes replaced, and then an ordinary blow.
    pub fn after_limping(dice: &mut Rng) -> [Self; 2] {
        let limp = [SlowDisk, SlowLink, SlowProcessor][dice.usize(..3)];
        let second = std::iter::repeat_with(|| Self::random(dice)).find(|it| it.fault != Suspend).unwrap();
        [Self::new(limp, Target::Machine(dice.usize(..840))).lasting(dice.u64(5000..50_000)), second]
    }

    /// Always two, each left to take effect for up to 7 s. Neither waits for a named point, which needs a healthy job.
    pub fn pair(dice: &mut Rng) -> [Self; 2] {
        loop {
            let pair = [(); 2].map(|()| Self::random(dice).lasting(dice.u64(..7000)));
            let faults = pair.map(|blow| blow.fault);
            if !faults.contains(&Suspend) && !faults.iter().all(|fault| fault.loses_a_disk()) {
                return pair;
            }
        }
    }

    /// Pauses fall on both sides of the 4.3 s after which a silent machine is given up.
    fn random(dice: &mut Rng) -> Self {
        let target = if dice.u8(..3) == 0 { Target::Coordinator } else { Target::Machine(dice.usize(..840)) };
        let pause_max_ms = if dice.bool() { 1000 } else { 8000 };
        Self::new(FAULTS[dice.usize(..FAULTS.len())], target).lasting(dice.u64(..pause_max_ms))
    }
}
