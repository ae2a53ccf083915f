//! Which nodes may relay between two others.
//!
//! The nodes of each region are arranged in a square grid, in the order of their ids. Two nodes are
//! opposite corners of a rectangle, and the other two corners are their relays. For example, in a grid
//! with the rows `0 1 2`, `3 4 5` and `6 7 8`, node 0 reaches node 4 through node 1 or node 3. A node
//! therefore talks only to the nodes in its own row and column.
//!
//! For two nodes in different regions, each relay is in the region of the node whose column it shares.
//! A message then crosses between regions once, and never visits a third region.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_map::{ClusterMap, NodeId};

#[derive(Default)]
pub struct Grid {
    width: usize,
    /// By [`NodeId`].
    cells: Vec<Cell>,
    /// Each region's nodes, row by row. A removed node leaves a gap, so that the other nodes keep their
    /// relays.
    regions: Vec<Vec<Option<NodeId>>>,
}

#[derive(Clone, Copy)]
struct Cell {
    region: usize,
    position: usize,
}

impl Grid {
    pub fn new(map: &ClusterMap, removed: &BTreeSet<NodeId>) -> Grid {
        let nodes = map.node_ids().zip(&map.nodes);
        Grid::of(nodes.map(|(id, entry)| (&entry.region, removed.contains(&id))))
    }

    /// Each node is given by its region, and whether it is removed.
    pub(super) fn of<Region: Ord>(nodes: impl Iterator<Item = (Region, bool)>) -> Grid {
        let (mut grid, mut numbers) = (Grid::default(), BTreeMap::new());
        for (id, (name, is_removed)) in (0..).map(NodeId).zip(nodes) {
            let region = *numbers.entry(name).or_insert(grid.regions.len());
            grid.regions.resize_with(numbers.len(), Vec::new);
            grid.cells.push(Cell { region, position: grid.regions[region].len() });
            grid.regions[region].push((!is_removed).then_some(id));
        }
        let largest = grid.regions.iter().map(Vec::len).max().unwrap_or(1);
        grid.width = (largest - 1).isqrt() + 1;
        grid
    }

    fn cell(&self, node: NodeId) -> Option<Cell> {
        self.cells.get(node.0 as usize).copied()
    }

    /// Whether it is in the map, and not removed.
    pub fn has(&self, node: NodeId) -> bool {
        self.cell(node).is_some_and(|cell| self.regions[cell.region][cell.position].is_some())
    }

    pub fn region(&self, node: NodeId) -> Option<usize> {
        self.cell(node).map(|cell| cell.region)
    }

    pub fn region_size(&self, node: NodeId) -> usize {
        self.cell(node).map_or(0, |cell| self.regions[cell.region].len())
    }

    /// The relays between two nodes, or `None` if the nodes share a row or a column. Both ends get the
    /// same relays in the same order, so that an answer can share a packet with other traffic.
    pub fn relays(&self, a: NodeId, b: NodeId) -> Option<[NodeId; 2]> {
        let (low, high) = (self.cell(a.min(b))?, self.cell(a.max(b))?);
        let mut relays = [self.corner(low, high)?, self.corner(high, low)?];
        // Otherwise the first row would relay far more than the last.
        relays.rotate_left((low.position + high.position) % 2);
        (!relays.contains(&a) && !relays.contains(&b)).then_some(relays)
    }

    /// The node in one cell's row and another's column. If there is none, the column's next node is
    /// used.
    fn corner(&self, row_of: Cell, column_of: Cell) -> Option<NodeId> {
        let region = &self.regions[column_of.region];
        let (row, column) = (row_of.position / self.width, column_of.position % self.width);
        let rows = (region.len() - column).div_ceil(self.width);
        (row..row + rows).find_map(|row| region[row % rows * self.width + column])
    }
}
