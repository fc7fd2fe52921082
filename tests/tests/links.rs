//! Every relative link and anchor in the Markdown pages leads somewhere. Links to other sites are not followed.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use pulldown_cmark::{Event, LinkType, Options, Parser, Tag, TagEnd};

/// Cargo runs a test in its package's directory.
const REPOSITORY: &str = "..";

#[test]
fn links_hold_in_the_repository() {
    let parts = ["README.md", "CHANGELOG.md", "CONTRIBUTING.md", "docs", "examples", "journal"];
    assert_links_hold(&parts.map(|part| pages(&Path::new(REPOSITORY).join(part))).concat());
}

/// The journal and the source are not installed, so the manual names their files and does not link to them.
#[test]
fn links_hold_in_the_installed_manual() {
    let manual = tempfile::tempdir().unwrap();
    let install = Path::new(REPOSITORY).join("scripts/install-manual.sh");
    assert!(Command::new(install).arg(manual.path()).status().unwrap().success());
    assert_links_hold(&pages(manual.path()));
}

#[test]
fn a_missing_file_and_a_missing_heading_are_found() {
    let directory = tempfile::tempdir().unwrap();
    let page = directory.path().join("page.md");
    let text = "# A rank's `--dir`\n# A rank's `--dir`\n\
        [a](#a-ranks---dir) [b](page.md#a-ranks---dir-1) [c](https://example.org) `[d](code.md)`\n\
        [e](#gone)\n[f]\n\n[f]: gone.md\n";
    fs::write(&page, text).unwrap();
    assert_eq!(broken_links(&page), [(4, "#gone".to_owned()), (5, "gone.md".to_owned())]);
}

fn assert_links_hold(pages: &[PathBuf]) {
    assert!(!pages.is_empty());
    let mut broken = Vec::new();
    for page in pages {
        for (line, link) in broken_links(page) {
            broken.push(format!("{}:{line}: {link}", page.display()));
        }
    }
    assert!(broken.is_empty(), "these links lead nowhere:\n{}", broken.join("\n"));
}

fn pages(path: &Path) -> Vec<PathBuf> {
    if path.is_dir() {
        let entries: BTreeSet<_> = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()).collect();
        entries.iter().flat_map(|entry| pages(entry)).collect()
    } else if path.extension().is_some_and(|extension| extension == "md") {
        vec![path.to_owned()]
    } else {
        Vec::new()
    }
}

/// Each with its line's number.
fn broken_links(page: &Path) -> Vec<(usize, String)> {
    let text = fs::read_to_string(page).unwrap();
    let mut broken = Vec::new();
    for (event, span) in Parser::new_ext(&text, Options::ENABLE_TABLES).into_offset_iter() {
        if let Event::Start(Tag::Link { link_type, dest_url, .. } | Tag::Image { link_type, dest_url, .. }) =
            event
            && link_type != LinkType::Email
            && !dest_url.contains(':')
            && !leads_somewhere(page, &dest_url)
        {
            broken.push((text[..span.start].matches('\n').count() + 1, dest_url.into_string()));
        }
    }
    broken
}

fn leads_somewhere(page: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { page.to_owned() } else { page.with_file_name(file) };
    target.exists()
        && (anchor.is_empty() || fs::read_to_string(target).is_ok_and(|text| anchors(&text).contains(anchor)))
}

/// The anchors that GitHub gives a page's headings.
fn anchors(text: &str) -> BTreeSet<String> {
    let mut anchors = BTreeSet::new();
    let mut heading = String::new();
    for event in Parser::new_ext(text, Options::ENABLE_TABLES) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(words) | Event::Code(words) => heading.push_str(&words),
            Event::End(TagEnd::Heading(_)) => {
                let mut name = heading.to_lowercase().replace(' ', "-");
                name.retain(|letter| letter.is_alphanumeric() || matches!(letter, '-' | '_'));
                let mut names =
                    [name.clone()].into_iter().chain((1..).map(|repeat| format!("{name}-{repeat}")));
                anchors.insert(names.find(|name| !anchors.contains(name)).unwrap());
            }
            _ => {}
        }
    }
    anchors
}
