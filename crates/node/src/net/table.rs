//! A map from nodes to values that is indexed directly, because it is consulted for every item.

use waypoint_map::NodeId;

/// The values are boxed, because in a large cluster most nodes have none.
pub struct NodeTable<T>(Vec<Option<Box<T>>>);

impl<T> Default for NodeTable<T> {
    fn default() -> NodeTable<T> {
        NodeTable(Vec::new())
    }
}

impl<T: Default> NodeTable<T> {
    /// Makes room for the nodes whose ids are below `count`.
    pub fn grow_to(&mut self, count: usize) {
        self.0.resize_with(count.max(self.0.len()), || None);
    }

    pub fn get(&self, node: NodeId) -> Option<&T> {
        self.0.get(node.0 as usize)?.as_deref()
    }

    pub fn get_mut(&mut self, node: NodeId) -> Option<&mut T> {
        self.0.get_mut(node.0 as usize)?.as_deref_mut()
    }

    /// Returns `None` if the table has no room for the node, so a false id cannot make it grow.
    pub fn get_or_default(&mut self, node: NodeId) -> Option<&mut T> {
        Some(self.0.get_mut(node.0 as usize)?.get_or_insert_default())
    }

    pub fn remove(&mut self, node: NodeId) {
        self.0.get_mut(node.0 as usize).map(Option::take);
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (NodeId, &mut T)> {
        let slots = (0..).map(NodeId).zip(&mut self.0);
        slots.filter_map(|(node, slot)| Some((node, slot.as_deref_mut()?)))
    }
}
