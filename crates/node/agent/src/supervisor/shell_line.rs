//! Makes the last command of a shell line take the shell's place, so that it is the one that gets the shell's signals.
//!
//! Every shell does that for `COMMAND &`, and bash also for `-c COMMAND`. Debian's `sh` stays as the command's parent. It
//! would die of the SIGTERM that was meant for a script's `trap`, and leave that script running.

/// These mean something only as a command's first word.
const RESERVED: [&str; 19] = [
    "!", "{", "}", "[[", "case", "do", "done", "elif", "else", "esac", "fi", "for", "function", "if",
    "select", "then", "time", "until", "while",
];

/// A line that this cannot read with certainty stays as it is, and so does one whose shell has more to do.
pub(super) fn with_last_exec(line: &str) -> String {
    match find_last_command(line) {
        // Only the shell knows whether the word names a program, and not a function or one of its own commands.
        Some((at, word)) => {
            format!("{}$(case $(command -v {word}) in (*/*) echo exec;; esac) {}", &line[..at], &line[at..])
        }
        None => line.into(),
    }
}

/// Where its name begins, and that name as it is spelt.
fn find_last_command(line: &str) -> Option<(usize, &str)> {
    let (mut words, mut start, mut quote) = (Vec::new(), None, None);
    let (mut is_over, mut is_in_pipeline, mut previous) = (false, false, ' ');
    let mut characters = line.char_indices().chain([(line.len(), ' ')]).peekable();
    while let Some((at, character)) = characters.next() {
        let is_in_redirection = "<>".contains(std::mem::replace(&mut previous, character));
        match (quote, character) {
            (Some(open), _) if open == character => quote = None,
            (Some('\''), _) => {}
            (_, '\\') => _ = characters.next(),
            (_, '`') | (None, '(' | ')') => return None,
            (Some(_), '$') if characters.peek()?.1 == '(' => return None,
            (Some(_), _) => {}
            (None, '\'' | '"') => quote = Some(character),
            (None, '<') if is_in_redirection => return None,
            (None, '#') if start.is_none() => return None,
            (None, '&' | '|') if is_in_redirection => {}
            (None, ' ' | '\t' | '\n' | ';' | '&' | '|') => {
                words.extend(start.take().map(|start| (start, &line[start..at])));
                let is_doubled =
                    "&|".contains(character) && characters.next_if(|it| it.1 == character).is_some();
                match (character, is_doubled) {
                    (' ' | '\t', _) => {}
                    ('&', false) => return None,
                    ('|', false) => is_in_pipeline = true,
                    ('\n', _) if line[..at].trim_end().ends_with('|') => {}
                    _ => is_over = true,
                }
                continue;
            }
            (None, _) => {}
        }
        if std::mem::take(&mut is_over) {
            if words.iter().any(|(_, word)| *word == "trap") {
                return None;
            }
            (words, is_in_pipeline) = (Vec::new(), false);
        }
        start.get_or_insert(at);
    }
    let is_assignment = |word: &str| {
        word.split_once('=')
            .is_some_and(|(name, _)| name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_'))
    };
    let (at, word) = words.into_iter().find(|(_, word)| !is_assignment(word))?;
    // A `${...}` may have blanks and separators in it.
    let is_whole = line[..at].matches("${").count() <= line[..at].matches('}').count()
        && word.matches("${").count() == word.matches('}').count();
    let is_plain = is_whole && !word.contains(['<', '>', '\\']) && !RESERVED.contains(&word);
    (is_plain && !is_in_pipeline && quote.is_none()).then_some((at, word))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::{Command, Stdio};

    #[test]
    fn the_last_command_is_found_unless_the_shell_is_still_needed() {
        for (line, expected) in [
            ("./pack.sh 'a; b' \"c|d\" >log 2>&1", Some("./pack.sh")),
            ("cd out && A='x y' B=2 \"$PY\" pack.py;\n", Some("\"$PY\"")),
            ("ls | wc -l; false || ${HOME}/pack", Some("${HOME}/pack")),
            ("./pack | tee log", None),
            ("./pack |\n tee log", None),
            ("./pack &", None),
            ("trap 'rm lock' EXIT; ./pack", None),
            ("while true; do ./pack; done", None),
            ("echo $(a; b)", None),
            ("echo \"$(echo \"; b\")\"", None),
            ("echo ${A:-a; b }", None),
            ("cat <<END\nword", None),
            ("./pack # first; second", None),
            ("echo 'open; end", None),
            ("A=1", None),
        ] {
            assert_eq!(find_last_command(line).map(|(_, word)| word), expected, "{line}");
        }
    }

    #[test]
    fn a_program_takes_the_shells_place_and_its_own_commands_still_work() {
        let run = |line| {
            let shell =
                Command::new("/bin/sh").args(["-c", &with_last_exec(line)]).stdout(Stdio::piped()).spawn();
            let (pid, output) = shell.and_then(|it| Ok((it.id(), it.wait_with_output()?))).unwrap();
            (String::from_utf8(output.stdout).unwrap().replace(&pid.to_string(), "PID"), output.status.code())
        };
        assert_eq!(run("cd / && A=b sh -c 'echo $$ $A $PWD'"), ("PID b /\n".into(), Some(0)));
        assert_eq!(run("echo a; exit 3"), ("a\n".into(), Some(3)));
    }
}
