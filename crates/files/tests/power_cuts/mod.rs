//! After a power cut the notes may be short, so it is the time of a change that tells whose it is.

use crate::stage::Stage;
use cutline_files::RollbackError;
use cutline_protocol::Epoch;
use std::fs;
use std::time::Duration;

/// The job appends to or overwrites a new file or an input.
const CHANGES: [(&str, &str); 4] = [
    ("output", "append output result"),
    ("output", "patch output 0 result"),
    ("a", "append a result"),
    ("a", "patch a 9 result"),
];

#[test]
fn an_edit_long_after_a_power_cut_is_not_destroyed() {
    for (name, order) in CHANGES {
        for loses_notes in [true, false] {
            let stage = Stage::with_inputs(0);
            let (inputs, mut node) = (stage.tree(), stage.sharing_node());
            node.start(1, Epoch(0))[0].ask(order);
            stage.lose_power(Duration::from_secs(600), loses_notes);
            let edited = "somebody else's text, which is longer than the input. ".repeat(2000);
            fs::write(stage.path(name), &edited).unwrap();

            let before = stage.tree();
            match node.rewind(Epoch(0)) {
                Err(RollbackError::Edited(_)) if name == "a" => assert_eq!(stage.tree(), before),
                outcome => {
                    outcome.unwrap();
                    let aside = format!("{name}.set-aside-2");
                    let kept = fs::read_to_string(stage.path(&aside));
                    assert!(kept.is_ok_and(|it| it == edited), "{order}, {loses_notes}");
                    assert!(node.custodian.take_notices().concat().contains(&aside));
                    fs::remove_file(stage.path(&aside)).unwrap();
                    assert_eq!(stage.tree(), inputs, "{order}, {loses_notes}");
                }
            }
        }
    }
}

#[test]
fn what_was_written_near_a_power_cut_is_the_jobs_although_no_note_says_so() {
    for (_, order) in CHANGES {
        let stage = Stage::with_inputs(0);
        let (inputs, mut node) = (stage.tree(), stage.sharing_node());
        node.start(1, Epoch(0))[0].ask(order);
        stage.lose_power(Duration::from_secs(30), true);
        node.rewind(Epoch(0)).unwrap();
        assert_eq!(stage.tree(), inputs, "{order}");
    }
}
