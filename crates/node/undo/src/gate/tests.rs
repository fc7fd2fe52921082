use super::*;
use cutline_protocol::Secret;
use std::collections::BTreeSet;

const OLD: Incarnation = Incarnation(1);
const NEW: Incarnation = Incarnation(2);

struct Scene {
    journal: Journal,
    gate: Gate,
    here: Machine,
    _place: tempfile::TempDir,
}

impl Scene {
    /// The gate is that of an incarnation that a later one is about to roll back.
    fn new() -> Self {
        let place = tempfile::tempdir().unwrap();
        let journal = Journal::at(&place.path().join("journal"), Secret([1; 32]));
        journal.begin(OLD).unwrap();
        Self { gate: journal.gate(OLD).unwrap(), journal, here: Machine::this(Some("a:7640")), _place: place }
    }

    fn close(&self) -> Closing {
        self.journal.begin(NEW).and_then(|()| self.journal.close_gates_before(NEW, &self.here)).unwrap()
    }

    /// As if the gate were on a file server.
    fn ticket(&self, machine: &Machine, change: Change) -> io::Result<Ticket> {
        self.gate.put_ticket(machine, Role::Agent, change)
    }
}

fn other_machine() -> Machine {
    Machine { boot: 7, ..Machine::this(Some("b.example:7640")) }
}

fn only_the_other_machine() -> BTreeSet<Holder> {
    [Holder::Machine("b.example".into())].into()
}

#[test]
fn a_gate_closes_only_once_a_running_thread_has_left_it_and_then_lets_nobody_in() {
    let scene = Scene::new();
    let caller = Caller::this_thread(&scene.here, Role::Agent);
    scene.gate.enter(Some(caller)).unwrap();
    assert_eq!(scene.close().holders, [Holder::Thread(caller.thread)].into());
    assert!(Closed::is_behind(&scene.journal.gate(OLD).unwrap().enter(Some(caller)).unwrap_err()));
    scene.gate.leave(Some(caller));
    assert_eq!(scene.close().holders, [].into());
    assert!(Closed::is_behind(&scene.gate.enter(Some(caller)).unwrap_err()));
    assert!(Closed::is_behind(&scene.ticket(&other_machine(), Change::Destructive).unwrap_err()));
}

#[test]
fn every_thread_of_another_container_is_waited_for() {
    let scene = Scene::new();
    let caller = |thread| Caller { role: Role::Agent, namespaces: !scene.here.namespaces, thread };
    [8, 7, 9].into_iter().for_each(|thread| scene.gate.enter(Some(caller(thread))).unwrap());
    assert_eq!(scene.close().holders, [7, 8, 9].map(Holder::Contained).into());
}

#[test]
fn a_gate_that_has_gone_with_its_journal_is_closed() {
    let scene = Scene::new();
    assert!(crate::remove_journals_files(&scene.journal.directory, "").unwrap());
    assert!(Closed::is_behind(&scene.gate.enter(None).unwrap_err()));
}

#[test]
fn a_node_that_thaws_cannot_open_its_gate_again() {
    let scene = Scene::new();
    scene.close();
    for is_trimmed in [false, true] {
        is_trimmed.then(|| std::fs::remove_dir_all(scene.journal.incarnation_directory(OLD)).unwrap());
        scene.journal.begin(OLD).unwrap();
        assert!(scene.journal.gate(OLD).is_err_and(|it| Closed::is_behind(&it)));
    }
}

#[test]
fn another_machines_ticket_counts_until_that_answers_has_rebooted_or_is_said_to_be_off() {
    let ways: [fn(&Scene, Ticket); 3] = [
        |scene, ticket| scene.gate.return_ticket(ticket).unwrap(),
        |scene, _| {
            scene.journal.return_spent_tickets(&Machine { boot: 8, ..other_machine() }, || true).unwrap()
        },
        |scene, _| assert_eq!(scene.journal.return_tickets_of("b.example:7640").unwrap(), 1),
    ];
    for end_the_wait in ways {
        let scene = Scene::new();
        let ticket = scene.ticket(&other_machine(), Change::Destructive).unwrap();
        assert_eq!(scene.journal.return_tickets_of("b.example").unwrap(), 0, "nobody waits for it yet");
        assert_eq!(scene.close().holders, only_the_other_machine());

        // Neither a third machine can speak for it, nor a new one of its name, nor it itself while the thread lives.
        for machine in [scene.here.clone(), Machine { host: 1, boot: 8, ..other_machine() }, other_machine()]
        {
            scene.journal.return_spent_tickets(&machine, || true).unwrap();
        }
        assert_eq!(scene.journal.return_tickets_of("b").unwrap(), 0);
        assert_eq!(scene.close().holders, only_the_other_machine());

        end_the_wait(&scene, ticket);
        assert_eq!(scene.close().holders, [].into());
        assert!(scene.journal.gate(OLD).is_err());
    }
}

#[test]
fn the_ticket_of_a_thread_that_has_ended_on_this_kernel_holds_nobody_up() {
    let scene = Scene::new();
    let mut ticket = scene.ticket(&Machine::this(Some("b:7640")), Change::Destructive).unwrap();
    let link = scene.journal.gate_link(OLD).join(ticket.to_string());
    // This thread has only been given the same id.
    ticket.started += 1;
    std::fs::rename(&link, link.with_file_name(ticket.to_string())).unwrap();
    assert_eq!(scene.close().holders, [].into());
}

#[test]
fn a_lost_machines_creation_is_named_and_not_waited_for() {
    let scene = Scene::new();
    let _ticket = scene.ticket(&other_machine(), Change::Creation("/run/out.nc".as_ref())).unwrap();
    let Closing { holders, late_creations } = scene.close();
    assert_eq!((holders, late_creations), ([].into(), vec![("b.example".into(), "/run/out.nc".into())]));
}

/// B100. An NFS client goes on with the request of a process that has been killed.
#[test]
fn a_killed_process_is_waited_for_unless_its_agent_knows_that_it_was_in_no_call() {
    for (role, is_in_call) in [(Role::Job, false), (Role::Job, true), (Role::Agent, true)] {
        let scene = Scene::new();
        let (journal, here) = (&scene.journal, &scene.here);
        let agent_pid = here.agent_pid + u32::from(role == Role::Agent);
        let take =
            || scene.gate.put_ticket(&Machine { agent_pid, ..here.clone() }, role, Change::Destructive);
        let mut ticket = take().unwrap();
        let link = journal.gate_link(OLD).join(ticket.to_string());
        ticket.started += 1;
        std::fs::rename(&link, link.with_file_name(ticket.to_string())).unwrap();

        let killed = BTreeSet::from([Holder::Killed("a".into())]);
        journal.return_spent_tickets(here, || false).unwrap();
        assert_eq!(scene.close().holders, killed);
        assert!(!is_in_call || journal.finish_calls(here).unwrap());
        journal.return_spent_tickets(here, || true).unwrap();
        if is_in_call {
            assert_eq!(scene.close().holders, killed);
            assert_eq!(journal.return_tickets_of("a").unwrap(), 1);
        }
        assert_eq!(scene.close().holders, [].into());
    }
}
