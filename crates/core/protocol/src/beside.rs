//! Which programs get the last SIGTERM of a command of `--beside`, once its shell has died of that.
//!
//! A script that the line has started needs the signal. The `tar` that a loop on the line happens to be running must not be cut
//! short. The line itself is never changed, and where it leaves a doubt, the program is spared and waited for.

/// `words` are those of a child of the shell that ran `line`.
pub fn is_to_be_signalled(line: &str, words: &[&str]) -> bool {
    let commands = line.replace("\\\n", " ");
    let commands = commands.split([';', '&', '|', '\n', '(', ')', '{', '}', '<', '>']);
    let commands = Vec::from_iter(
        commands.map(|it| Vec::from_iter(it.split([' ', '\t', '"', '\'']).filter(|it| !it.is_empty()))),
    );
    let begins = |command: &Vec<&str>, with: &[&str]| command.first().is_some_and(|it| with.contains(it));
    // A file that is sourced may have a loop too.
    let first = commands.iter().position(|it| begins(it, &["do", ".", "source"]));
    let last = commands.iter().rposition(|it| begins(it, &["done", ".", "source"]));
    let Some((first, last)) = first.zip(last) else { return true };
    // An interpreter has its script as its next word.
    let names = Vec::from_iter(words.iter().take(2).map(|it| file_name(it)));
    let (mut is_inside, mut is_outside, mut depth) = (false, false, 0);
    for (index, command) in commands.iter().enumerate() {
        depth += i32::from(begins(command, &["do"])) - i32::from(begins(command, &["done"]));
        let mut words =
            command.iter().filter(|it| !it.contains('=') && !["do", "exec", "until", "while"].contains(it));
        let program = words.next().copied().unwrap_or_default();
        let is_plain = |word: &&&str| word.chars().all(|it| it.is_alphanumeric() || "./_-".contains(it));
        let has_other_script =
            words.next().filter(is_plain).is_some_and(|it| names.get(1) != Some(&file_name(it)));
        let is_named = names
            .iter()
            .position(|it| *it == file_name(program))
            .is_some_and(|at| at == 1 || !has_other_script);
        is_inside |= depth > 0 && is_named;
        is_outside |=
            depth <= 0 && (is_named || (program.starts_with('$') && (index < first || index > last)));
    }
    names.first() == Some(&"sleep") || (is_outside && !is_inside)
}

fn file_name(word: &str) -> &str {
    word.rsplit('/').next().unwrap_or(word)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_script_gets_the_signal_and_what_a_loop_is_running_does_not() {
        const LOOP: &str = "until false; do tar cf jan.tar jan; sleep 9; done";
        for (line, child, expected) in [
            ("./pack.sh", "/bin/sh ./pack.sh", true),
            ("cd out && $PACK", "/bin/sh /opt/pack", true),
            ("./pack.sh --until \\\n done", "/bin/sh ./pack.sh --until done", true),
            (". ./lib.sh; A=1 ./pack.sh | tee log", "/bin/sh ./pack.sh", true),
            (". venv/bin/activate && \"$PY\" pack.py", "python3 pack.py", true),
            ("for it in a b; do mkdir $it; done; ./pack.sh", "/bin/sh ./pack.sh", true),
            ("for it in a b; do sh stage $it; done; sh pack", "sh pack", true),
            ("for it in a b; do sh stage $it; done; sh pack", "sh stage a", false),
            ("tail -f log | while read it; do gzip $it; done", "tail -f log", true),
            ("while inotifywait out; do gzip out/*; done", "inotifywait out", true),
            ("LOOP", "sleep 9", true),
            ("LOOP", "tar cf jan.tar jan", false),
            ("LOOP; echo packed", "tar cf jan.tar jan", false),
            ("LOOP; tar cf last.tar feb", "tar cf jan.tar jan", false),
            ("LOOP>log && touch ok", "tar cf jan.tar jan", false),
            ("cd . && { LOOP; }", "tar cf jan.tar jan", false),
            ("if true; then LOOP; fi", "tar cf jan.tar jan", false),
            ("f() { LOOP; }; f", "tar cf jan.tar jan", false),
            ("while :; do $PACK; done", "/bin/sh /opt/pack", false),
            (". ./loop.sh", "tar cf jan.tar jan", false),
        ] {
            let words = Vec::from_iter(child.split(' '));
            assert_eq!(is_to_be_signalled(&line.replace("LOOP", LOOP), &words), expected, "{line}: {child}");
        }
    }
}
