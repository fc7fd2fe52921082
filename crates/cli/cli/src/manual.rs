//! Manual pages and shell completions, made from the same definitions as `--help`.

use crate::arguments::Command;
use clap::CommandFactory;
use clap_complete::Shell;
use std::fs::create_dir_all;
use std::path::Path;

pub(crate) fn install(prefix: &Path) -> std::io::Result<()> {
    let pages = prefix.join("share/man/man1");
    create_dir_all(&pages)?;
    clap_mangen::generate_to(Command::command(), pages)?;
    let completions = [
        (Shell::Bash, "share/bash-completion/completions"),
        (Shell::Zsh, "share/zsh/vendor-completions"),
        (Shell::Fish, "share/fish/vendor_completions.d"),
    ];
    for (shell, folder) in completions {
        create_dir_all(prefix.join(folder))?;
        clap_complete::generate_to(shell, &mut Command::command(), "cutline", prefix.join(folder))?;
    }
    Ok(())
}
