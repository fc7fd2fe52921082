//! The table is whole, and `docs/system-calls.md` shows it. `REWRITE=1` renews the page.

use cutline_intercept::table::{Action, CALLS, Commands, Group, Row, Rule, Scope, look_up};
use std::fmt::Write;

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/system-calls.md");
/// What comes before this line is written by hand.
const MARK: &str = "<!-- The rest is generated from crates/rank/intercept/src/table: REWRITE=1 cargo test -p cutline-intercept -->\n";

fn rows(groups: &'static [Group]) -> impl Iterator<Item = &'static Row> {
    groups.iter().flat_map(|group| group.rows)
}

/// Each with its heading, as in `setsockopt`, `SOL_SOCKET`.
fn tables_of_commands(groups: &'static [Group], prefix: &str) -> Vec<(String, &'static Commands)> {
    let mut tables = Vec::new();
    for row in rows(groups) {
        if let Action::ByCommand(commands) = row.action {
            let heading = format!("{prefix}`{}`", row.plain_name());
            let inner = tables_of_commands(commands.groups, &format!("{heading}, "));
            tables.extend([(heading, commands)].into_iter().chain(inner));
        }
    }
    tables
}

#[test]
fn every_system_call_has_a_row_and_no_other_number_has() {
    for number in -1..2000 {
        let exists = (0..=336).contains(&number) || (424..=471).contains(&number) || number == 1008;
        assert_eq!(look_up(number, &[0; 6]).is_some(), exists, "system call {number}");
    }
}

#[test]
fn each_row_has_the_number_that_the_kernels_headers_give_its_name() {
    let header = std::fs::read_to_string("/usr/include/x86_64-linux-gnu/asm/unistd_64.h")
        .or_else(|_| std::fs::read_to_string("/usr/include/asm/unistd_64.h"))
        .unwrap();
    let definitions = header.lines().filter_map(|line| line.strip_prefix("#define __NR_")?.split_once(' '));
    let calls = Vec::from_iter(definitions.map(|(name, number)| (name, number.parse::<u32>().unwrap())));
    assert!(calls.len() > 300);
    for (name, number) in calls.into_iter().filter(|(_, number)| *number <= 471) {
        assert_eq!(rows(CALLS).find(|row| row.key == number).map(Row::plain_name), Some(name));
    }
}

#[test]
fn a_command_that_no_row_names_is_never_passed() {
    for (call, commands) in tables_of_commands(CALLS, "") {
        let last = commands.groups.last().unwrap();
        assert!(matches!(last.rule, Rule::Refused { .. } | Rule::Missing(_)), "{call}");
        assert_eq!(last.rows.last().unwrap().mask, 0, "{call}");
    }
}

#[test]
fn no_row_is_hidden_by_an_earlier_one() {
    for (call, commands) in tables_of_commands(CALLS, "") {
        let rows = Vec::from_iter(rows(commands.groups));
        for (index, row) in rows.iter().enumerate() {
            let hides =
                |earlier: &&&Row| earlier.mask & !row.mask == 0 && row.key & earlier.mask == earlier.key;
            assert_eq!(rows[..index].iter().find(hides).map(|it| it.name), None, "{call} {}", row.name);
        }
    }
}

#[test]
fn the_support_page_shows_the_table() {
    let page = std::fs::read_to_string(PAGE).unwrap();
    let mut expected = page.split_once(MARK).unwrap().0.to_owned() + MARK;
    write_section(&mut expected, "System calls", CALLS);
    for (call, commands) in tables_of_commands(CALLS, "") {
        write_section(&mut expected, &call, commands.groups);
    }
    // `REWRITE` renews the page; there is no gain to measure. Off because the test then compares nothing. Set
    // it after changing a row. No journal entry.
    if std::env::var_os("REWRITE").is_some() {
        return std::fs::write(PAGE, expected).unwrap();
    }
    assert!(page == expected, "run REWRITE=1 cargo test -p cutline-intercept");
}

fn write_section(page: &mut String, heading: &str, groups: &[Group]) {
    writeln!(page, "\n## {heading}\n\n| Rule | Rows | Why, and how |\n|---|---|---|").unwrap();
    for group in groups {
        let names = Vec::from_iter(group.rows.iter().map(name_of)).join(", ");
        writeln!(page, "| {} | {names} | {} |", rule_of(group.rule), explain(group)).unwrap();
    }
}

fn name_of(row: &Row) -> String {
    match row.mask {
        0 => "any other".into(),
        u32::MAX | 0x7f => format!("`{}`", row.plain_name()),
        mask => format!("`{}` ({:#x} under the mask {mask:#x})", row.name, row.key),
    }
}

fn rule_of(rule: Rule) -> &'static str {
    match rule {
        Rule::Passes => "passes",
        Rule::Translated => "translated",
        Rule::Restored => "saved and restored",
        Rule::Journalled => "journalled",
        Rule::Hint => "hint",
        Rule::Missing(libc::ENOSYS) => "missing (`ENOSYS`)",
        Rule::Missing(libc::EINVAL) => "missing (`EINVAL`)",
        Rule::Missing(libc::ENOTTY) => "missing (`ENOTTY`)",
        Rule::Missing(errno) => panic!("give the error {errno} its name here"),
        Rule::RefusedIfHeld => "refused if held",
        Rule::Refused { scope: Scope::Rank, .. } => "refused in a rank",
        Rule::Refused { scope: Scope::Everywhere, .. } => "refused",
        Rule::ByCommand => "see below",
    }
}

fn explain(group: &Group) -> String {
    let Rule::Refused { cure, unless, .. } = group.rule else { return group.note.into() };
    let exception = unless.map_or(String::new(), |exception| format!(", unless {}", exception.text));
    format!("A call which {}{exception}. The cure: {cure}.", group.note)
}
