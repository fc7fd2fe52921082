//! A fixed part of the generated tests in `tests/generated`. `make generated` runs the rest.

use cutline_tests::*;
use std::process::Command;

fn passes(script: &str, words: &str) {
    if !as_root() {
        return;
    }
    let sandbox = Sandbox::default();
    let mut python = Command::new("/usr/bin/python3");
    python.arg(repository().join("tests/generated").join(script)).args(words.split_whitespace());
    python.env_clear().env("PATH", "/usr/local/bin:/usr/bin:/bin:/usr/sbin:/sbin");
    python.env("TMPDIR", sandbox.path("tmp")).env("CUTLINE", sandbox.cutline().get_program());
    let output = python.output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{said}");
}

#[test]
fn no_case_of_a_script_beside_the_job_ends_worse_than_is_recorded() {
    passes("product.py", "--quick --jobs 2");
}

#[test]
fn a_random_program_that_is_alone_ends_as_a_plain_run() {
    passes("wander.py", "--seed 5047");
}
