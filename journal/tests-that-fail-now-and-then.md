# Tests that have failed now and then

| Test | Cause |
|---|---|
| `a_new_disks_stale_copy_stops_the_run_every_time_until_it_is_mended` | B1167. It has since passed 50 times in a row |
| `names_and_bytes_outlive_power_cuts_of_a_disk_that_is_not_the_journals` | B1166 |
| `with_the_journal_on_another_file_system` | B1174 |
| `a_file_may_be_renamed_by_one_client_of_a_network_file_system_while_another_has_it_open` | Not reproduced |
| `files_on_a_lost_disk_come_back_as_of_the_cut_though_they_were_saved_while_changing` | B1430 |
| `a_machine_that_thaws_after_the_others_have_resumed_from_the_archive_joins_them` | B1602 |
| Any that compares the working directory | B1053 |
| Any, at its start | B1600 |
| `mpich::a_truncated_message_is_reported_and_its_sender_goes_on` | Once the plain run failed, without cutline: the last `MPI_Ssend` got an I/O error from libfabric. 218 more plain runs passed. The receiver had probably closed its socket first, so the plain run now ends with a barrier. The run under cutline is unchanged |
| `what_is_purged_from_an_archive_is_written_again_and_verify_agrees_with_a_resume` | The test could ask for a suspension before any rank was restored, when no snapshot is possible. It now waits for the restore |
| Five in `io_errors.rs` | They failed within the same few minutes, at a load of over 300. Four ran out of time under `strace`, and in one the traced node was taken for lost before its error came |
| `a_killed_process_is_waited_for_unless_its_agent_knows_that_it_was_in_no_call` | It took the first entry of a gate for its ticket, and since B984 a gate also holds a link. It now goes by the name, as does another test |
| `names_and_bytes_outlive_power_cuts_of_a_disk_that_is_not_the_journals`, once more | It ran out of time while still committing, beside other work on the disk. Its program makes as many syncs as before the fixes of B1030 and B982 |
| Those of Slurm | B1029, and B1513 |
| `a_timerfd_with_an_absolute_deadline_never_fires_early` | B1601 |
| `restored_ranks_share_their_program_under_a_limit_on_the_size_of_files_too` | B1700. It has since passed 160 times of 160 |
| `threads_write_and_start_children_all_through_the_cuts`, `the_directories_of_a_step_that_was_killed_go_once_the_job_has_gone_on` | Each ran out of time once while still committing, at a load of over 200 on 32 cores |
| `through_power_cuts`, `an_error_that_stays_on_every_node_stops_the_run_which_resumes_once_it_is_gone` | Each ran out of time once while still making progress, with other work saturating the disk. Beside such work the first took 213 s, and 196 s on 882756b8 |
| `nor_what_lies_below_one_that_it_has_moved` | It failed once in 64 runs. The cause is probably what is left of B990, but that is not confirmed |
| `through_power_cuts`, once more | B2560, which is not traced |
| `mpi4py_with_numpy_survives_ten_node_losses` | Other tests linked its libraries, which B982's new rule took for an edit. Libraries are now exempt |
| `a_commit_that_is_slow_drops_no_records_on_a_disk_that_has_taken_the_place_of_its_own` | By reading, the test took an earlier call's descriptor for the disk's. It now looks only at a call that is being held |

The [list of bugs](README.md#bugs) has their pages.
