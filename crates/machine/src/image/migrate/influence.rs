//! A graph of what can pass a difference between two programs on to what, and in how many ways.
//!
//! Each node is a value, a routine or a name. `differences` adds the values, and `uses` the code.

use super::Programs;
use super::position::Outline;
use super::uses::steps_before_escape;
use crate::heap::Position;

pub type NodeId = usize;

/// Ways are counted no further than this.
pub const MANY: u8 = 2;
/// The depth of what can be used again however it is read, such as an instance with methods.
pub const BOTTOMLESS: u8 = 8;
/// A graph that has not settled after so many passes is taken to have `MANY` ways everywhere.
const PASSES_MAX: usize = 64;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Influence {
    /// In how many ways one use of it meets a difference.
    pub ways: u8,
    /// How many subscripts or calls lie between it and the difference. An agent keeps a value of depth 0 as it was, so
    /// that counts once wherever it goes. Any other leads to the new code's, each time that it is used.
    pub depth: u8,
    /// Whether the difference is met by reading it. The code of a function, and what that reads, has positions of its own.
    pub is_data: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// A container, or the members of one name. One use of it reads one part, which is so many steps away.
    Holder(u8),
    /// To read it is to call it.
    Property,
    /// It uses all of its parts.
    Code,
}

#[derive(Clone, Copy)]
pub enum Edge {
    Part,
    /// The op leaves it on the stack.
    Load(Position),
    /// It goes where nothing counts its uses.
    Escape,
}

pub struct Node {
    pub kind: Kind,
    /// What it differs in by itself.
    pub own: Influence,
    pub edges: Vec<(Edge, NodeId)>,
}

#[derive(Default)]
pub struct Graph(pub Vec<Node>);

impl Influence {
    pub fn of_data(depth: u8) -> Influence {
        Influence { ways: 1, depth, is_data: true }
    }
}

impl Graph {
    pub fn add(&mut self, kind: Kind) -> NodeId {
        self.0.push(Node { kind, own: Influence::default(), edges: Vec::new() });
        self.0.len() - 1
    }

    pub fn link(&mut self, from: NodeId, edge: Edge, to: Option<NodeId>) {
        self.0[from].edges.extend(to.map(|to| (edge, to)));
    }

    /// The influence of each node.
    pub fn solve(&self, programs: &Programs) -> Vec<Influence> {
        let mut all = vec![Influence::default(); self.0.len()];
        let mut outlines = foldhash::HashMap::default();
        let mut steps = |at: Position| {
            let outline = outlines
                .entry(at.routine.0)
                .or_insert_with(|| Outline::of(&programs.old, at.routine));
            steps_before_escape(&programs.old, outline, at.pc as usize)
        };
        for _ in 0..PASSES_MAX {
            let mut is_settled = true;
            for (id, node) in self.0.iter().enumerate().rev() {
                let now = node.influence(&all, &mut steps);
                is_settled &= std::mem::replace(&mut all[id], now) == now;
            }
            if is_settled {
                return all;
            }
        }
        vec![Influence { ways: MANY, depth: BOTTOMLESS, is_data: true }; self.0.len()]
    }
}

impl Node {
    /// `steps` gives, for each use of a value that an op loads, the depth to which that goes.
    fn influence(
        &self,
        all: &[Influence],
        steps: &mut impl FnMut(Position) -> Vec<u8>,
    ) -> Influence {
        let mut sum = self.own;
        for (edge, part) in self.edges.iter().map(|it| (it.0, all[it.1])).filter(|it| it.1.ways > 0)
        {
            let ways = match edge {
                Edge::Load(at) if part.depth > 0 => {
                    let each = steps(at)
                        .into_iter()
                        .map(|it| if it < part.depth { MANY } else { part.ways });
                    each.fold(0, u8::saturating_add)
                }
                Edge::Load(_) | Edge::Part => part.ways,
                Edge::Escape => MANY,
            };
            sum = match self.kind {
                Kind::Code => Influence {
                    ways: sum.ways.saturating_add(ways).min(MANY),
                    depth: 1,
                    is_data: false,
                },
                Kind::Property => Influence { depth: 0, ..part },
                Kind::Holder(steps) => Influence {
                    ways: sum.ways.max(ways).min(MANY),
                    depth: sum.depth.max(part.depth + steps).min(BOTTOMLESS),
                    is_data: sum.is_data || part.is_data,
                },
            };
        }
        sum
    }
}
