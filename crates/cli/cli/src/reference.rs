//! Holds docs/reference/commands.md to the code. `REWRITE=1 cargo test -p cutline reference` renews its command line.

use crate::arguments::Command;
use clap::CommandFactory;
use cutline_agent::Layout;
use cutline_protocol::{Ending, Event};

const PAGE: &str = include_str!("../../../../docs/reference/commands.md");
const PAGE_FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/reference/commands.md");
const MARK: &str = "<!-- The rest is made from the command line's definition. -->\n";

fn describe(command: &clap::Command, name: &str) -> String {
    let visible =
        command.get_subcommands().filter(|inner| !inner.is_hide_set() && inner.get_name() != "help");
    if command.has_subcommands() {
        return visible.map(|inner| describe(inner, &format!("{name} {}", inner.get_name()))).collect();
    }
    let operands = command.get_positionals().map(|operand| format!(" {operand}"));
    let about = command.get_about().expect("every command says what it does");
    let mut text = format!("\n### `{name}{}`\n\n{about}.\n", String::from_iter(operands));
    let options = command
        .get_arguments()
        .filter(|it| !it.is_positional() && !it.is_hide_set() && it.get_id() != "help");
    let rows = String::from_iter(options.map(describe_option));
    if !rows.is_empty() {
        text += &format!("\n| Option | Meaning |\n|---|---|\n{rows}");
    }
    text
}

fn describe_option(option: &clap::Arg) -> String {
    let short = option.get_short().map_or(String::new(), |letter| format!("-{letter}, "));
    let mut meaning = option.get_help().map_or(String::new(), ToString::to_string);
    if option.get_action().takes_values() {
        let choices = Vec::from_iter(option.get_possible_values().iter().map(|it| it.get_name().to_owned()));
        meaning.extend((!choices.is_empty()).then(|| format!(" [{}]", choices.join(" or "))));
        meaning.extend(option.get_default_values().iter().map(|it| format!(" [default: {}]", it.display())));
    }
    meaning.extend(option.get_env().map(|name| format!(" [or ${}]", name.display())));
    format!("| `{short}{}` | {} |\n", option.to_string().replace('|', r"\|"), meaning.trim())
}

#[test]
fn every_command_and_option_is_as_the_reference_says() {
    let mut command = Command::command();
    command.build();
    let (prose, _) = PAGE.split_once(MARK).unwrap();
    let current = format!("{prose}{MARK}{}", describe(&command, "cutline"));
    // `REWRITE` renews the page; there is no gain to measure. Off because the test then compares nothing. Set
    // it after changing an option. No journal entry.
    if std::env::var_os("REWRITE").is_some() {
        return std::fs::write(PAGE_FILE, current).unwrap();
    }
    assert!(
        PAGE == current,
        "docs/reference/commands.md is behind; run `REWRITE=1 cargo test -p cutline reference`"
    );
}

#[test]
fn every_event_exit_code_and_file_has_its_row() {
    // serde names all the kinds that there are when it meets another.
    let complaint = serde_json::from_str::<Event>(r#"{"event":"?"}"#).unwrap_err().to_string();
    let events = Vec::from_iter(complaint.split('`').skip(3).step_by(2).map(String::from));
    assert!(events.contains(&"node_up".into()), "{complaint}");
    let failures = [Ending::Unsupported, Ending::TooFewMachines, Ending::InDoubt].map(|it| it(String::new()));
    let codes = failures.iter().chain([&Ending::Suspended]).map(|ending| ending.exit_code().to_string());
    let layout = Layout("".into());
    let files = layout.job_files().into_iter().chain([layout.lock(), layout.hosts_name()]);

    let first_cells = String::from_iter(PAGE.lines().filter_map(|line| line.split('|').nth(1)));
    for name in events.into_iter().chain(codes).chain(files.map(|file| file.display().to_string())) {
        let is_listed = ["`", "/"].iter().any(|end| first_cells.contains(&format!("`{name}{end}")));
        assert!(is_listed, "docs/reference/commands.md has no row for {name}");
    }
}
