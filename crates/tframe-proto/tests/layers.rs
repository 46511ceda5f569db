//! The crate's files import each other without a cycle, and each layer imports only those below it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

const LAYERS: [&str; 6] = [
    "wire",
    "path",
    "congestion",
    "session",
    "connection",
    "engine",
];

/// Adds the text of each file below `directory`, without test code.
fn read_sources(directory: &Path, sources: &mut BTreeMap<PathBuf, String>) {
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.file_stem().unwrap() == "tests" {
            continue;
        } else if path.is_dir() {
            read_sources(&path, sources);
        } else {
            let text = fs::read_to_string(&path).unwrap();
            sources.insert(path, text.split("\nmod tests {").next().unwrap().into());
        }
    }
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric() && character != '_')
        .filter(|word| !word.is_empty())
}

/// Returns the names of a file's top-level items that other files can import.
fn list_definitions(text: &str) -> impl Iterator<Item = &str> {
    let is_keyword =
        |word: &&str| ["struct", "enum", "trait", "fn", "const", "type"].contains(word);
    let lines = text.lines().filter(move |line| {
        line.starts_with("pub") || line.split(' ').next().as_ref().is_some_and(is_keyword)
    });
    lines.filter_map(move |line| {
        split_words(line)
            .skip_while(|word| !is_keyword(word))
            .find(|word| !is_keyword(word))
    })
}

/// Returns the files that define what each file's top-level `use` declarations name. Re-exports do not count.
fn build_import_graph() -> BTreeMap<PathBuf, BTreeSet<PathBuf>> {
    let mut sources = BTreeMap::new();
    read_sources(Path::new("src"), &mut sources);
    let mut definitions = BTreeMap::<_, Vec<_>>::new();
    for (path, text) in &sources {
        list_definitions(text).for_each(|name| definitions.entry(name).or_default().push(path));
    }
    let list_imports = |path: &PathBuf, text: &str| {
        let count_shared_components = |other: &&&PathBuf| {
            other
                .iter()
                .zip(path.iter())
                .take_while(|(left, right)| left == right)
                .count()
        };
        // A parent also names its children's types as `child::Type`, without a declaration.
        let inline_paths = text
            .lines()
            .filter(|line| line.starts_with("    ") && !line.trim_start().starts_with("//"))
            .flat_map(|line| line.split([' ', '(', '<', '&']))
            .filter(|token| {
                token
                    .split_once("::")
                    .is_some_and(|(module, _)| text.contains(&format!("mod {module};")))
            });
        (text.split("\nuse ").skip(1).chain(inline_paths))
            .filter(|declaration| !declaration.starts_with("std::"))
            .flat_map(|declaration| {
                let words: Vec<_> = split_words(declaration.split(';').next().unwrap()).collect();
                // Of several items with one name, it means the one in a module that it names, or else the nearest.
                let rank_candidate = |other: &&&PathBuf| {
                    (
                        split_words(other.to_str().unwrap()).any(|part| words.contains(&part)),
                        count_shared_components(other),
                    )
                };
                let resolve_name = |name: &&str| {
                    definitions
                        .get(name)?
                        .iter()
                        .filter(|other| **other != path)
                        .max_by_key(rank_candidate)
                        .map(|&other| other.clone())
                };
                words.iter().filter_map(resolve_name).collect::<Vec<_>>()
            })
            .collect()
    };
    sources
        .iter()
        .map(|(path, text)| (path.clone(), list_imports(path, text)))
        .collect()
}

#[test]
fn each_layer_imports_only_those_below_it() {
    let find_layer = |path: &Path| {
        LAYERS
            .iter()
            .position(|layer| path.starts_with(Path::new("src").join(layer)))
    };
    for (path, imports) in build_import_graph()
        .iter()
        .filter(|(path, _)| find_layer(path).is_some())
    {
        for import in imports {
            assert!(
                find_layer(import) <= find_layer(path),
                "{path:?} imports {import:?}"
            );
        }
    }
}

#[test]
fn no_files_import_each_other() {
    let mut graph = build_import_graph();
    assert!(graph[Path::new("src/session/lease.rs")].contains(Path::new("src/timeouts.rs")));
    loop {
        let previous = graph.clone();
        graph.retain(|path, imports| {
            imports.retain(|import| previous.contains_key(import));
            !imports.is_empty() && previous.values().any(|others| others.contains(path))
        });
        if graph == previous {
            break;
        }
    }
    assert!(
        graph.is_empty(),
        "these files are on or between cycles: {graph:?}"
    );
}
