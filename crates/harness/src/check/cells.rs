//! Linearizability of all table traffic, decided exactly and without a search.
//!
//! Every access says how many writes its cell had had, so the order within a cell is given. An
//! agent's accesses must also keep their program order, across cells. That makes a graph. Each access
//! can be given a moment inside its span, in the graph's order, if and only if the graph has no cycle
//! and nothing ends before an access that precedes it has begun.

use std::collections::BTreeMap;

use super::{Promise, Report, Span};
use crate::plan::{Cell, Found};

#[derive(Debug)]
pub struct Access {
    pub cell: Cell,
    pub found: Found,
    /// `None` for a read.
    pub wrote: Option<String>,
    pub span: Span,
    /// Whether the access before it in the list is the same agent's previous one.
    pub follows_previous: bool,
}

/// By access, those that must come after it.
type Graph = Vec<Vec<usize>>;

impl Access {
    pub fn new(cell: Cell, found: Found, wrote: Option<String>, span: Span) -> Access {
        Access { cell, found, wrote, span, follows_previous: false }
    }
}

pub fn check(accesses: &[Access], report: &mut Report) {
    let writes = number_writes(accesses, report);
    let mut graph: Graph = vec![Vec::new(); accesses.len()];
    for (index, access) in accesses.iter().enumerate() {
        let Access { cell, found, .. } = access;
        let last = found.count.checked_sub(1).and_then(|count| writes.get(&(cell, count)));
        let last_tag = last.and_then(|last| accesses[*last].wrote.as_ref());
        if found.tag.as_ref() != last_tag || (found.count > 0 && last.is_none()) {
            let detail = format!("{access:?} should have found the tag {last_tag:?}");
            report.breach(Promise::EffectsOnce, detail);
        }
        if let Some(last) = last {
            graph[*last].push(index);
        }
        if access.wrote.is_none() {
            graph[index].extend(writes.get(&(cell, found.count)));
        }
        if access.follows_previous {
            graph[index - 1].push(index);
        }
    }
    check_order(accesses, &graph, report);
}

/// Finds each write by its cell, and the number of writes before it.
fn number_writes<'a>(
    accesses: &'a [Access],
    report: &mut Report,
) -> BTreeMap<(&'a Cell, u64), usize> {
    let mut writes = BTreeMap::new();
    for (index, access) in accesses.iter().enumerate().filter(|(_, it)| it.wrote.is_some()) {
        if let Some(other) = writes.insert((&access.cell, access.found.count), index) {
            let detail = format!("one was lost: {:?} or {access:?}", accesses[other]);
            report.breach(Promise::EffectsOnce, detail);
        }
    }
    writes
}

/// Walks the graph in its order, carrying along the predecessor that began last.
fn check_order(accesses: &[Access], graph: &Graph, report: &mut Report) {
    let mut waits_for = vec![0usize; accesses.len()];
    graph.iter().flatten().for_each(|next| waits_for[*next] += 1);
    let mut latest: Vec<&Access> = accesses.iter().collect();
    let mut ready: Vec<usize> = (0..accesses.len()).filter(|it| waits_for[*it] == 0).collect();
    while let Some(index) = ready.pop() {
        let (access, before) = (&accesses[index], latest[index]);
        if access.span.to_us < before.span.from_us {
            let detail = format!("{before:?} took effect before {access:?}, which had ended");
            report.breach(Promise::Linearizable, detail);
        }
        for &next in &graph[index] {
            if latest[next].span.from_us < before.span.from_us {
                latest[next] = before;
            }
            waits_for[next] -= 1;
            if waits_for[next] == 0 {
                ready.push(next);
            }
        }
    }
    if let Some(index) = waits_for.iter().position(|count| *count > 0) {
        let detail = format!("no order fits: a cycle leads to {:?}", accesses[index]);
        report.breach(Promise::Linearizable, detail);
    }
}
