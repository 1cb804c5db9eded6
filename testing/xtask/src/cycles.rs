//! Finds modules that depend on each other in a cycle.
//!
//! A file depends on another if it imports or names something that the other defines. Re-exports are followed
//! to the definition, and are not dependencies themselves; nor are `mod` lines or tests. Neither the files of a
//! crate nor its folders may form a cycle, so that every crate can be read from the bottom up.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result};
use syn::visit::{self, Visit};
use syn::{Item, UseTree, Visibility};

/// A path such as `["service", "reads"]`.
type Name = Vec<String>;
type Graph = BTreeMap<Name, BTreeSet<Name>>;

/// What one file says.
#[derive(Default)]
struct Module {
    children: Vec<String>,
    /// The path that each name brought in by `use` stands for.
    imports: BTreeMap<String, Name>,
    mentions: Vec<Name>,
}

/// Each file of one crate, by its path from the crate's root.
#[derive(Default)]
struct Crate(BTreeMap<Name, Module>);

/// The cycles in the crate whose root is this file, each as `a -> b -> a`.
pub fn find(root: &Path) -> Result<Vec<String>> {
    let folder = root.parent().context("a crate's root is in a folder")?;
    let read = |name: &Name| {
        let stem = folder.join(name.join("/"));
        let candidates = if name.is_empty() {
            vec![root.into()]
        } else {
            vec![stem.with_extension("rs"), stem.join("mod.rs")]
        };
        candidates.iter().find_map(|path| std::fs::read_to_string(path).ok())
    };
    Ok(Crate::load(&read)?.cycles())
}

impl Crate {
    fn load(read: &dyn Fn(&Name) -> Option<String>) -> Result<Self> {
        let (mut all, mut unread) = (Self::default(), vec![Name::new()]);
        while let Some(name) = unread.pop() {
            let Some(text) = read(&name) else { continue };
            let mut module = Module::default();
            module.visit_file(
                &syn::parse_file(&text).with_context(|| format!("cannot parse {}", show(&name)))?,
            );
            unread.extend(
                module.children.iter().map(|child| [&name[..], std::slice::from_ref(child)].concat()),
            );
            all.0.insert(name, module);
        }
        Ok(all)
    }

    /// The file that defines what `path` means in the file `from`. For a name of another crate that is `from`.
    fn resolve(&self, from: &Name, path: &[String]) -> Name {
        let mut here = from.clone();
        for segment in path {
            let child = [&here[..], std::slice::from_ref(segment)].concat();
            match segment.as_str() {
                "crate" => here.clear(),
                "super" => drop(here.pop()),
                "self" => {}
                _ if self.0.contains_key(&child) => here = child,
                _ => match self.0[&here].imports.get(segment).filter(|target| target[0] != *segment) {
                    Some(target) => here = self.resolve(&here, target),
                    None => break,
                },
            }
        }
        here
    }

    fn cycles(&self) -> Vec<String> {
        let (mut files, mut folders) = (Graph::new(), Graph::new());
        for (from, module) in &self.0 {
            for to in module.mentions.iter().map(|path| self.resolve(from, path)).filter(|to| to != from) {
                // Where the two paths part, one folder depends on its sibling.
                if let Some(shared) = from.iter().zip(&to).position(|(ours, theirs)| ours != theirs) {
                    folders.entry(from[..=shared].into()).or_default().insert(to[..=shared].into());
                }
                files.entry(from.clone()).or_default().insert(to);
            }
        }
        let mut cycles = BTreeSet::new();
        for graph in [files, folders] {
            let mut visited = BTreeSet::new();
            graph.keys().for_each(|start| search(&graph, start, &mut Vec::new(), &mut visited, &mut cycles));
        }
        cycles.into_iter().collect()
    }
}

/// A depth-first search, which notes a cycle for each edge that leads back into `trail`, the way that led here.
fn search<'a>(
    graph: &'a Graph,
    here: &'a Name,
    trail: &mut Vec<&'a Name>,
    visited: &mut BTreeSet<&'a Name>,
    cycles: &mut BTreeSet<String>,
) {
    if let Some(start) = trail.iter().position(|name| *name == here) {
        cycles
            .insert(trail[start..].iter().copied().chain([here]).map(show).collect::<Vec<_>>().join(" -> "));
    } else if visited.insert(here) {
        trail.push(here);
        graph.get(here).into_iter().flatten().for_each(|next| search(graph, next, trail, visited, cycles));
        trail.pop();
    }
}

fn show(name: &Name) -> String {
    if name.is_empty() { "crate".into() } else { name.join("::") }
}

impl Module {
    fn import(&mut self, mut path: Name, tree: &UseTree, is_reexport: bool) {
        let (last, bound) = match tree {
            UseTree::Path(step) => {
                path.push(step.ident.to_string());
                return self.import(path, &step.tree, is_reexport);
            }
            UseTree::Group(group) => {
                return group.items.iter().for_each(|tree| self.import(path.clone(), tree, is_reexport));
            }
            UseTree::Name(name) if name.ident == "self" => (None, path.last().cloned()),
            UseTree::Name(name) => (Some(&name.ident), Some(name.ident.to_string())),
            UseTree::Rename(rename) => (Some(&rename.ident), Some(rename.rename.to_string())),
            UseTree::Glob(_) => (None, None),
        };
        path.extend(last.map(ToString::to_string));
        self.mentions.extend((!is_reexport).then(|| path.clone()));
        self.imports.extend(bound.map(|bound| (bound, path)));
    }
}

impl Visit<'_> for Module {
    fn visit_item(&mut self, item: &Item) {
        let is_for_tests = |attributes: &[syn::Attribute]| {
            let mut conditions = attributes.iter().filter_map(|attribute| attribute.meta.require_list().ok());
            conditions.any(|list| list.path.is_ident("cfg") && list.tokens.to_string() == "test")
        };
        match item {
            Item::Mod(module) if is_for_tests(&module.attrs) => {}
            Item::Mod(module) if module.content.is_none() => self.children.push(module.ident.to_string()),
            Item::Use(import) if is_for_tests(&import.attrs) => {}
            Item::Use(import) => {
                self.import(Name::new(), &import.tree, !matches!(import.vis, Visibility::Inherited))
            }
            _ => visit::visit_item(self, item),
        }
    }

    /// `pub(super)` says who may use an item, and uses nothing.
    fn visit_visibility(&mut self, _: &Visibility) {}

    fn visit_path(&mut self, path: &syn::Path) {
        // A lone name in lower case is a variable, even if a module has the same name.
        let name: Name = path.segments.iter().map(|segment| segment.ident.to_string()).collect();
        if name.len() > 1 || name[0].starts_with(char::is_uppercase) {
            self.mentions.push(name);
        }
        visit::visit_path(self, path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cycles(files: &[(&str, &str)]) -> Vec<String> {
        let read =
            |name: &Name| files.iter().find(|file| file.0 == name.join("/")).map(|file| file.1.to_owned());
        Crate::load(&read).unwrap().cycles()
    }

    #[test]
    fn a_struct_that_is_spread_over_the_files_that_it_uses_is_a_cycle() {
        let files = [("", "mod a; struct Whole(a::Part);"), ("a", "use super::Whole; struct Part;")];
        assert_eq!(cycles(&files), ["crate -> a -> crate"]);
    }

    #[test]
    fn reexports_are_followed_and_tests_are_not() {
        let root = ("", "mod a; mod b; pub use a::A; pub use self::b::B;");
        let a = ("a", "use crate::B; pub struct A;");
        assert_eq!(
            cycles(&[root, a, ("b", "pub struct B; #[cfg(test)] mod tests { use crate::A; }")]),
            [""; 0]
        );
        assert_eq!(cycles(&[root, a, ("b", "pub struct B(crate::A);")]), ["a -> b -> a"]);
    }

    #[test]
    fn two_folders_can_form_a_cycle_although_no_files_do() {
        let files = [
            ("", "mod a; mod b;"),
            ("a", "mod low; use crate::b::B;"),
            ("a/low", "pub struct Low;"),
            ("b", "use crate::a::low::Low; pub struct B;"),
        ];
        assert_eq!(cycles(&files), ["a -> b -> a"]);
    }
}
