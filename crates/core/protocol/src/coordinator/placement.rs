//! Chooses a host for every block, or says what is missing.

use super::holders::Holders;
use super::members::Members;
use crate::{AgentInstance, Block, Epoch, Host, Member, NodeName, Piece, Record, Settings, Time};
use std::collections::{BTreeMap, BTreeSet};

/// A snapshot can double a rank's memory for a moment, so a packed node must keep room for that.
const MEMORY_PER_STATE_BYTE: u64 = 2;

#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum Shortage {
    #[error("the job needs {needed} working machines and has {available}; add {} with the same command", needed - available)]
    Machines { needed: usize, available: usize },
    #[error(
        "this command has run to its end on other machines, and running it again takes {needed} machines; \
         --once returns that run's exit code"
    )]
    Majority { needed: usize },
    #[error(
        "no free machine has the processor features, and the make of processor, that block {block} was saved with; add one like {like}"
    )]
    Features { block: Block, like: NodeName },
    #[error(
        "the files that block {block} wrote in the last run are on the own disk of {}, and it would start without them; \
         bring that machine back with its disk, or add --start-anywhere if this run does not need them or you have \
         copied them to every machine",
        host.as_ref().map_or("a machine that is not free to run it".into(), |it| format!("{it}, which is not free to run it"))
    )]
    LastFiles { block: Block, host: Option<NodeName> },
    #[error("block {block} of snapshot {snapshot} is stored only on {}; bring one of them back", holders.join(" and "))]
    Absent { snapshot: Epoch, block: Block, holders: Vec<NodeName> },
    #[error(
        "no intact copy of block {block} of snapshot {snapshot} is left: {} no longer have it; \
         put back one of their disks", holders.join(" and ")
    )]
    Destroyed { snapshot: Epoch, block: Block, holders: Vec<NodeName> },
    #[error("the archive must take a note before the job's files go back ({reason}); make room there")]
    Note { reason: String },
}

/// As if the node that is `absent` had been lost.
pub(super) fn plan(
    now: Time,
    settings: &Settings,
    record: &Record,
    members: &Members,
    absent: Option<AgentInstance>,
) -> Result<Vec<Host>, Shortage> {
    plan_avoiding(settings, record, members, absent, |life| members.is_avoided(now, life))
}

/// Whether a restore that avoids `host` would give all its blocks to spares. Otherwise stopping its ranks cures nothing.
pub(super) fn has_spare_for(
    now: Time,
    settings: &Settings,
    record: &Record,
    members: &Members,
    host: AgentInstance,
) -> bool {
    let avoids = |life| life == host || members.is_avoided(now, life);
    plan_avoiding(settings, record, members, None, avoids).is_ok_and(|heirs| {
        let mut moved = record.hosts.iter().zip(heirs).filter(|(old, _)| old.life == host);
        moved.all(|(_, heir)| !avoids(heir.life) && !members.hangs(heir.life))
    })
}

pub(super) fn plan_avoiding(
    settings: &Settings,
    record: &Record,
    members: &Members,
    absent: Option<AgentInstance>,
    avoids: impl Fn(AgentInstance) -> bool,
) -> Result<Vec<Host>, Shortage> {
    let piece = |block: Block| record.commit.as_ref().map(|commit| &commit.pieces[block.0 as usize]);
    let suits = |member: &Member, block| piece(block).is_none_or(|piece| member.features.cover(&piece.needs));
    let is_avoided = |member: &Member| avoids(member.life);
    let holders = members.holders();

    let present = members
        .facts()
        .filter(|facts| Some(facts.member.life) != absent && !members.is_left_out(facts.member.life));
    let mut free: BTreeMap<_, _> =
        present.map(|facts| (natural_order(&facts.member.name), &facts.member)).collect();
    let available = free.len();
    let majority = (settings.shape.blocks + settings.spares) as usize / 2 + 1;
    if record.needs_majority && record.hosts.is_empty() && available < majority {
        return Err(Shortage::Majority { needed: majority.max(settings.shape.blocks as usize) });
    }
    let last_name = |block: Block| {
        record.hosts.get(block.0 as usize).map(|host| &host.name).or(settings.rerun.last_hosts.of(block))
    };
    // A block that starts without a snapshot needs what it has left in the last run.
    let mut bound = BTreeMap::new();
    for (block, lives) in super::last_run::machines_with_files(&settings.rerun.last_hosts, record, members) {
        let candidates = lives.iter().filter_map(|life| Some(&members.facts_of(*life)?.member));
        let host = candidates
            .filter(|member| free.contains_key(&natural_order(&member.name)))
            .min_by_key(|it| (is_avoided(it), last_name(block) != Some(&it.name), natural_order(&it.name)));
        match host {
            Some(host) => bound.extend(free.remove(&natural_order(&host.name)).map(|it| (block, it))),
            None if settings.rerun.starts_anywhere => {}
            // A spare that shares the directory would do.
            None if available < record.shape.blocks as usize && !lives.is_empty() => {}
            None => {
                return Err(Shortage::LastFiles {
                    block,
                    host: settings.rerun.last_hosts.of(block).cloned(),
                });
            }
        }
    }
    // Survivors keep their blocks: their pieces, and the files that they wrote, are already there.
    let mut hosts: Vec<Option<&Member>> = (record.shape.all_blocks())
        .map(|block| {
            if let Some(host) = bound.remove(&block) {
                return Some(host);
            }
            let name = natural_order(last_name(block)?);
            free.get(&name).filter(|member| suits(member, block) && !is_avoided(member))?;
            free.remove(&name)
        })
        .collect();
    // A job that has yet to start waits for the machines that it was promised. And blocks that share a directory at
    // their first snapshot are taken to have begun in it, so nothing would keep their files apart.
    let may_pack_unsaved =
        || !(record.hosts.is_empty() || members.is_new() || members.facts().any(|it| it.has_own_directories));
    let may_pack = settings.pack && (record.commit.is_some() || may_pack_unsaved());
    let missing_piece = check_pieces(record, members, &holders);
    // As many of the busiest nodes stay spares as the blocks can do without.
    let is_usable = |member: &&Member| !is_avoided(member) && !members.is_impaired(member.life);
    let usable = BTreeSet::from_iter(free.values().copied().filter(is_usable).map(|it| it.life));
    let surplus = usable.len().saturating_sub(hosts.iter().filter(|it| it.is_none()).count());
    let spared =
        Vec::from_iter(members.busy_with_group().into_iter().filter(|it| usable.contains(it)).take(surplus));
    // A block that was packed can be packed again, so it takes no machine that another needs, nor one that is avoided.
    let mut taken = BTreeSet::new();
    let was_packed =
        |block| (record.hosts.get(block as usize).is_some_and(|it| !taken.insert(it.life)), Block(block));
    for (was_packed, block) in BTreeSet::from_iter((0..record.shape.blocks).map(was_packed)) {
        if hosts[block.0 as usize].is_some() {
            continue;
        }
        let is_fit = |member: &&Member| {
            suits(member, block)
                && !is_avoided(member)
                && !members.is_impaired(member.life)
                && !members.is_on_detour(member.life)
        };
        let holders =
            record.committed_piece(block).map_or(&[][..], |piece| holders.of(piece)).iter().copied();
        let spare = (holders.filter(|holder| free.contains_key(&natural_order(&holder.name))).find(is_fit))
            .or_else(|| free.values().copied().filter(|it| !spared.contains(&it.life)).find(is_fit))
            .or_else(|| free.values().copied().find(is_fit))
            .or_else(|| {
                free.values()
                    .copied()
                    .filter(|it| suits(it, block))
                    .min_by_key(|it| (members.hangs(it.life), is_avoided(it), members.is_impaired(it.life)))
            });
        let packed = || may_pack.then(|| pack(piece, &hosts, block))?;
        let is_worth_it = |it: &&Member| !(was_packed && (is_avoided(it) || members.hangs(it.life)));
        let Some(host) = spare.filter(is_worth_it).or_else(packed).or(spare) else {
            missing_piece?;
            return Err(match piece(block).filter(|_| !free.is_empty()) {
                Some(piece) => Shortage::Features {
                    block,
                    like: piece.holders.first().map_or("the last ones".into(), Clone::clone),
                },
                None => Shortage::Machines { needed: hosts.len(), available },
            });
        };
        free.remove(&natural_order(&host.name));
        hosts[block.0 as usize] = Some(host);
    }
    missing_piece?;
    Ok(hosts
        .into_iter()
        .flatten()
        .map(|member| Host { name: member.name.clone(), life: member.life })
        .collect())
}

/// Why these hosts are not the even spread that was asked for, if they are not.
pub(super) fn excuse(settings: &Settings, hosts: &[Host], is_first: bool) -> Option<String> {
    let (shape, mut ranks) = (&settings.shape, BTreeMap::new());
    for (block, host) in shape.all_blocks().zip(hosts) {
        *ranks.entry(natural_order(&host.name)).or_insert(0) += shape.ranks_of(block).count();
    }
    let fixed = format!("ranks move only in the {} blocks that the job began with", shape.blocks);
    let (&(_, busiest), most) = ranks.iter().rev().max_by_key(|(_, ranks)| **ranks)?;
    if ranks.len() < hosts.len() {
        Some(format!(
            "{fixed}; on {} machines, {busiest} runs {most} of the {} ranks",
            ranks.len(),
            shape.ranks
        ))
    } else {
        (is_first && settings.surplus > 0)
            .then(|| format!("{fixed}, so {} more of these machines are spares", settings.surplus))
    }
}

fn check_pieces(record: &Record, members: &Members, live: &Holders) -> Result<(), Shortage> {
    let Some(commit) = record.commit.as_ref().filter(|_| !record.is_archived()) else { return Ok(()) };
    let is_missing =
        |&block: &Block| record.committed_piece(block).is_some_and(|piece| live.of(piece).is_empty());
    let Some(block) = record.shape.all_blocks().find(is_missing) else { return Ok(()) };
    let (snapshot, piece) = (commit.snapshot, &commit.pieces[block.0 as usize]);
    let is_away = |name: &&NodeName| members.facts().all(|facts| facts.member.name != **name);
    let away: Vec<_> = piece.holders.iter().chain(&piece.former_holders).filter(is_away).cloned().collect();
    Err(match away.is_empty() {
        true => Shortage::Destroyed { snapshot, block, holders: piece.holders.clone() },
        false => Shortage::Absent { snapshot, block, holders: away },
    })
}

/// The least burdened host that has the memory for `block` as well. Before the first commit no size is known, so blocks
/// are counted.
fn pack<'a, 'p>(
    piece: impl Fn(Block) -> Option<&'p Piece>,
    hosts: &[Option<&'a Member>],
    block: Block,
) -> Option<&'a Member> {
    let mut burdens = BTreeMap::new();
    for (host, block) in
        hosts.iter().zip((0..).map(Block)).filter_map(|(host, block)| Some(((*host)?, block)))
    {
        burdens.entry(host.life).or_insert((0, host)).0 += piece(block).map_or(1, |it| it.state_bytes);
    }
    let fits = |(bytes, host): &(u64, &Member)| {
        piece(block).is_none_or(|piece| {
            host.features.cover(&piece.needs)
                && (bytes + piece.state_bytes) * MEMORY_PER_STATE_BYTE <= host.memory_bytes
        })
    };
    burdens.into_values().filter(fits).min_by_key(|(burden, _)| *burden).map(|(_, host)| host)
}

/// Sorts `n9` before `n10`.
pub(super) fn natural_order(name: &str) -> (usize, &str) {
    (name.len(), name)
}
