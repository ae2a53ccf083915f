//! Leading a place from a node that is large enough for its steps.

use waypoint_map::NodeId;
use waypoint_place::HostNeed;

use super::view::View;
use crate::balance::Lead;

/// One node is larger than another if it has at least this part more memory.
const MARGIN_FRACTION: u32 = 16;

/// Changes where the balancer may take the place.
pub(super) fn suit(mut lead: Lead, need: HostNeed, view: &View) -> Lead {
    let mib = |node: NodeId| view.node(node).account.memory.map_or(u32::MAX, |it| it.whole_mib);
    let is_larger = |a, b| mib(a) > mib(b).saturating_add(mib(b) / MARGIN_FRACTION);
    let largest = lead.transferees.iter().copied().max_by_key(|node| mib(*node));
    if let Some(node) = largest.filter(|it| need == HostNeed::Larger && is_larger(*it, view.me)) {
        (lead.preferred_leader, lead.is_tied) = (node, true);
    } else if need != HostNeed::Any && view.is_fit_to_lead(lead.group.place()) {
        lead.transferees.retain(|node| !is_larger(view.me, *node));
    }
    lead
}
