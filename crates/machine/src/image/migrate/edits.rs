//! The statements that a correction adds, removes or changes.
//!
//! The sources are compared, and not their ops, which each release's compiler writes in its own way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use similar::{Algorithm, DiffTag, capture_diff_slices};

use super::Programs;
use super::anatomy::is_programs;
use super::operands::hash;
use crate::program::ModuleId;

pub(super) type Lines = RangeInclusive<u32>;

/// Gives a file's statements, or `None` if it does not compile. The compiler has one.
pub type Parser = fn(&str) -> Option<Vec<Statement>>;

/// Each clause, such as an `elif` or an `except`, is a statement of its own, and so is each name of an import.
#[derive(Clone, Debug)]
pub struct Statement {
    pub kind: StatementKind,
    /// Of what it says, apart from its body, its layout and its comments.
    pub digest: u64,
    /// With those of its body.
    pub lines: RangeInclusive<u32>,
    /// The variables, attributes and literal keys that it assigns or deletes. A function's are its parameters.
    pub stores: BTreeSet<String>,
    pub body: Vec<Statement>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum StatementKind {
    Function(String),
    Class(String),
    /// With the name that it binds.
    Import(String),
    /// It assigns only to variables.
    Assignment,
    /// With the method's receiver.
    MethodCall(String),
    /// Where a `try` begins. Its body follows in the same block.
    Try,
    Other,
}

/// A statement of the old code that has an edit in its body.
#[derive(Clone)]
pub(super) struct Enclosure {
    pub kind: StatementKind,
    pub lines: Lines,
    /// The first line of its body.
    pub body: u32,
}

pub(super) struct Edit {
    /// Of the old program.
    pub module: ModuleId,
    /// The outermost is first.
    pub within: Vec<Enclosure>,
    /// The line of the old code at which it is, or before which it is added.
    pub line: u32,
    /// Whether an earlier statement is on that line too.
    pub shares_its_line: bool,
    /// These have no bodies. One at least is there.
    pub old: Option<Statement>,
    pub new: Option<Statement>,
}

#[derive(Default)]
pub(super) struct Edits {
    pub all: Vec<Edit>,
    /// The lines of each old statement that the new code still has, changed or not, and its lines there. Those of a
    /// statement with a body end where that begins.
    kept: BTreeMap<u32, Vec<[Lines; 2]>>,
}

impl Edits {
    pub(super) fn between(programs: &Programs, parser: Parser) -> Edits {
        let (Programs { old, new }, mut edits) = (programs, Edits::default());
        for module in (0..old.modules.len() as u32).map(ModuleId) {
            // A module that only one version has shows as an edit of its import.
            let Some(partner) = programs.module(module) else { continue };
            let (was, is) = (&old.module(module).source, &new.module(partner).source);
            // What the build has generated differs only because of an edit or of data, which show elsewhere.
            let is_file = is_programs(old, module) && !old.module(module).name.starts_with('<');
            if is_file && was != is {
                let mut comparison = Comparison { edits: &mut edits, module, within: Vec::new() };
                match parser(was).zip(parser(is)) {
                    Some((was, is)) => comparison.blocks(&was, &is),
                    None => comparison.note(1, Some(&Statement::whole_file()), None),
                }
            }
        }
        edits.all.sort_by_key(|it| (it.module.0, it.line));
        edits
    }

    pub(super) fn has_any_in(&self, module: ModuleId, lines: Lines) -> bool {
        self.all.iter().any(|it| it.module == module && lines.contains(&it.line))
    }

    /// Whether the line is in a statement that is changed or removed.
    pub(super) fn has_changed(&self, module: ModuleId, line: u32) -> bool {
        let is_on_line = |it: &&Edit| it.old.as_ref().is_some_and(|it| it.lines.contains(&line));
        self.all.iter().filter(is_on_line).any(|it| it.module == module)
    }

    /// The old and the new lines of the statements that are on this line of the old code, if the file has been edited.
    pub fn lines_around(&self, module: ModuleId, line: u32) -> Option<[Lines; 2]> {
        let on_line = self.kept.get(&module.0)?.iter().filter(|it| it[0].contains(&line));
        let union = |a: &Lines, b: &Lines| *a.start().min(b.start())..=*a.end().max(b.end());
        on_line.cloned().reduce(|a, b| [union(&a[0], &b[0]), union(&a[1], &b[1])])
    }
}

impl Edit {
    /// The old version, if there is one.
    pub fn statement(&self) -> &Statement {
        self.old.as_ref().or(self.new.as_ref()).expect("an edit has a statement")
    }
}

impl Statement {
    fn whole_file() -> Statement {
        let (stores, body) = Default::default();
        Statement { kind: StatementKind::Other, digest: 0, lines: 1..=u32::MAX, stores, body }
    }

    fn without_body(&self) -> Statement {
        let (kind, lines, stores) = (self.kind.clone(), self.lines.clone(), self.stores.clone());
        Statement { kind, digest: self.digest, lines, stores, body: Vec::new() }
    }

    fn first_line(&self) -> u32 {
        *self.lines.start()
    }

    fn own_lines(&self) -> Lines {
        let last = self.body.first().map_or(*self.lines.end(), |it| it.first_line() - 1);
        self.first_line()..=last.max(self.first_line())
    }
}

struct Comparison<'a> {
    edits: &'a mut Edits,
    module: ModuleId,
    within: Vec<Enclosure>,
}

impl Comparison<'_> {
    fn blocks(&mut self, was: &[Statement], is: &[Statement]) {
        use StatementKind::*;
        let (start, is_top_level) =
            (self.within.last().map_or(1, |it| it.body), self.within.is_empty());
        let is_in_function = self.within.iter().any(|it| matches!(it.kind, Function(_)));
        let is_repeated = |kind| was.iter().filter(|it| it.kind == kind).nth(1).is_some();
        let is_in_both =
            |kind: &_| [was, is].iter().all(|all| all.iter().any(|it| it.kind == *kind));
        let is_definition = |it: &&Statement| match it.kind {
            // Its defaults, its decorators or its body are computed where it stands.
            Function(_) | Class(_) if is_in_function && is_in_both(&it.kind) => false,
            // Where it stands decides which of its namesakes the other statements get.
            Function(_) | Class(_) | Import(_) if is_in_function => !is_repeated(it.kind.clone()),
            Function(_) | Class(_) | Import(_) => true,
            Assignment => is_top_level,
            MethodCall(_) | Try | Other => false,
        };
        let [(old_definitions, old_rest), (new_definitions, new_rest)] =
            [was, is].map(|all| all.iter().partition::<Vec<_>, _>(is_definition));
        self.by_name(&old_definitions, &new_definitions, start);
        self.in_order(&old_rest, &new_rest, start);
    }

    /// Definitions may be put in another order.
    fn by_name<'s>(&mut self, was: &[&'s Statement], is: &[&'s Statement], start: u32) {
        let name = |it: &'s Statement| {
            let imported = matches!(it.kind, StatementKind::Import(_)).then_some(it.digest);
            (&it.kind, (it.kind == StatementKind::Assignment).then_some(&it.stores), imported)
        };
        let mut others = BTreeMap::<_, VecDeque<&Statement>>::new();
        is.iter().for_each(|it| others.entry(name(it)).or_default().push_back(it));
        let mut lost = Vec::new();
        for &old in was {
            match others.get_mut(&name(old)).and_then(VecDeque::pop_front) {
                Some(new) => self.pair(old, new),
                None => lost.push(old),
            }
        }
        let mut gained = Vec::from_iter(others.into_values().flatten());
        for old in lost {
            // A name may now be imported from somewhere else.
            let is_import = matches!(old.kind, StatementKind::Import(_));
            match gained.iter().position(|it| is_import && it.kind == old.kind) {
                Some(at) => self.pair(old, gained.remove(at)),
                None => self.note(old.first_line(), Some(old), None),
            }
        }
        gained.into_iter().for_each(|new| self.note(start, None, Some(new)));
    }

    fn in_order(&mut self, was: &[&Statement], is: &[&Statement], start: u32) {
        let [old, new] =
            [was, is].map(|all| Vec::from_iter(all.iter().map(|it| hash((it.digest, &it.kind)))));
        for hunk in capture_diff_slices(Algorithm::Myers, &old, &new) {
            let (tag, lost, gained) = hunk.as_tag_tuple();
            // The clauses of a new `try` tell whether it matters.
            let gained = is[gained].iter();
            let mut gained =
                gained.filter(|it| tag == DiffTag::Equal || it.kind != StatementKind::Try);
            for old in &was[lost.clone()] {
                let may_change = tag == DiffTag::Equal || old.kind != StatementKind::Try;
                match may_change.then(|| gained.next()).flatten() {
                    Some(new) => self.pair(old, new),
                    None => self.note(old.first_line(), Some(old), None),
                }
            }
            let end_of = |it: &&Statement| match it.kind {
                StatementKind::Try => it.first_line(),
                _ => it.lines.end() + 1,
            };
            let line = was[..lost.end].last().map_or(start, end_of);
            let line = was.get(lost.end).map_or(line, |next| line.min(next.first_line()));
            gained.for_each(|new| self.note(line, None, Some(new)));
        }
    }

    fn pair(&mut self, old: &Statement, new: &Statement) {
        if old.digest != new.digest || old.kind != new.kind {
            self.note(old.first_line(), Some(old), Some(new));
        }
        if old.kind != StatementKind::Try {
            let kept = self.edits.kept.entry(self.module.0).or_default();
            kept.push([old.own_lines(), new.own_lines()]);
        }
        let body = old.body.first().map_or(old.first_line(), Statement::first_line);
        self.within.push(Enclosure { kind: old.kind.clone(), lines: old.lines.clone(), body });
        self.blocks(&old.body, &new.body);
        self.within.pop();
    }

    fn note(&mut self, line: u32, old: Option<&Statement>, new: Option<&Statement>) {
        let [old, new] = [old, new].map(|it| it.map(Statement::without_body));
        let (module, within) = (self.module, self.within.clone());
        let kept = self.edits.kept.get(&module.0).into_iter().flatten();
        let shares_its_line = kept.rev().take(1).any(|it| it[0].contains(&line));
        self.edits.all.push(Edit { module, within, line, shares_its_line, old, new });
    }
}
