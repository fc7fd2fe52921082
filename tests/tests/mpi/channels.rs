//! What MPI programs ask of the channels at their limits, across restores.

use cutline_tests::*;

#[test]
fn a_message_of_over_two_gibibytes_is_cut_in_the_middle_and_arrives_whole() {
    is_cut_in_the_middle_and_arrives_whole("channels/huge");
}

#[test]
fn so_does_a_long_one_in_which_every_word_counts() {
    is_cut_in_the_middle_and_arrives_whole("channels/dense");
}

fn is_cut_in_the_middle_and_arrives_whole(name: &str) {
    let mut job = Workload::new(2, program(name)).protected().nodes(2).spares(2).interval("off").start();
    job.prints("one has been sent");
    for rank in [1, 0] {
        // Nothing but a piece of the message is that long.
        let saved = patiently("a cut in the middle", || {
            Some(job.snapshot_now()).filter(|commit| commit.number("channel_bytes") > 60_000)
        });
        job.destroy_node(&job.node_of(rank));
        assert_eq!(job.next("restore_finished").snapshot(), saved.snapshot());
    }
    assert_eq!(job.finish().exits_with(0).stdout, "one has been sent\nall were right\n");
}

#[test]
fn a_program_that_counts_on_buffering_does_not_hang_and_keeps_its_backlog_through_a_restore() {
    let mut job = Workload::new(4, program("channels/eager")).protected().nodes(2).spares(1).start();
    job.prints("all is sent");
    job.fresh_commit();
    job.destroy_node(&job.node_of(3));
    job.next("restore_finished");
    assert_eq!(job.finish().exits_with(0).stdout, "all is sent\n0 wrong\n");
}

#[test]
fn a_slow_receiver_holds_its_senders_back_instead_of_growing() {
    let outcome = Workload::new(4, program("channels/flood")).protected().nodes(2).run().exits_with(0);
    let grown_mib: u64 = outcome.stdout.trim().parse().unwrap();
    assert!(grown_mib < 32, "a rank grew by {grown_mib} MiB");
}

#[test]
fn a_send_that_has_been_made_before_follows_its_new_communicator_and_datatype() {
    for mpi in [Mpi::OpenMpi, Mpi::OpenMpi5] {
        Workload::new(6, mpi.program("channels/same_send")).on(mpi).survives_node_losses(1);
    }
}

#[test]
fn a_sender_that_stays_out_of_mpi_delays_neither_snapshots_nor_its_messages() {
    let mut job = Workload::new(4, program("channels/away")).protected().nodes(2).spares(1).start();
    job.prints("rank 0 is away");
    job.fresh_commit();
    job.destroy_node(&job.node_of(0));
    job.next("restore_finished");
    job.cue("receive");
    (1..4).for_each(|rank| job.prints(&format!("rank {rank} has it, with 0 wrong")));
    job.finish().exits_with(0);
}

/// Their images are also enough to use up an ordinary user's budget for pipes.
#[test]
fn eighty_ranks_that_all_talk_to_each_other_survive_a_node_loss() {
    let mut job = Workload::new(80, program("channels/everybody"))
        .protected()
        .nodes(2)
        .spares(1)
        .interval("off")
        .start();
    job.prints("all have met");
    let saved = job.snapshot_now();
    job.destroy_node(&job.node_of(0));
    assert_eq!(job.next("restore_finished").snapshot(), saved.snapshot());
    job.snapshot_now();
    assert_eq!(job.finish().exits_with(0).stdout, "all have met\n");
}

#[test]
fn messages_land_in_shared_mappings_while_those_are_being_saved() {
    Workload::new(4, program("channels/mapped")).survives_node_losses(4);
}
