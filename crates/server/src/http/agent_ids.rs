//! The ids by which people name a launch's agents.
//!
//! An id is `main`, or the eight hex digits that the `repr` of the agent's handle has. Among tens of thousands of children
//! two have the same. Such *namesakes* are shown with sixteen digits, and either form may be given.

use std::collections::BTreeSet;
use std::collections::hash_map::HashMap;

use waypoint_api::{Code, Problem};
use waypoint_place::AgentId;

pub const MAIN: &str = "main";

/// Names the agents of one answer, so that no two have the same id.
#[derive(Clone, Default)]
pub struct AgentIds {
    shared_tags: BTreeSet<u32>,
}

/// An id as a request gives it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum GivenId {
    Short(u32),
    Long(u64),
}

impl AgentIds {
    pub fn among(agents: impl IntoIterator<Item = AgentId>) -> AgentIds {
        let mut firsts = HashMap::new();
        let namesakes = agents.into_iter().filter(|it| firsts.entry(it.tag()).or_insert(*it) != it);
        AgentIds { shared_tags: namesakes.map(AgentId::tag).collect() }
    }

    pub fn of(&self, agent: AgentId) -> String {
        match agent.tag() {
            _ if agent == AgentId::FIRST => MAIN.to_owned(),
            tag if self.shared_tags.contains(&tag) => GivenId::Long(agent.long_tag()).to_string(),
            tag => GivenId::Short(tag).to_string(),
        }
    }
}

impl GivenId {
    pub fn parse(id: &str) -> Result<GivenId, Problem> {
        let given = match id.len() {
            _ if id == MAIN => Ok(GivenId::Short(AgentId::FIRST.tag())),
            16 => u64::from_str_radix(id, 16).map(GivenId::Long),
            _ => u32::from_str_radix(id, 16).map(GivenId::Short),
        };
        given.map_err(|_| Problem::new(Code::Invalid, "an agent is `main`, or 8 or 16 hex digits"))
    }

    pub fn tag(self) -> u32 {
        match self {
            GivenId::Short(tag) => tag,
            GivenId::Long(long_tag) => (long_tag >> u32::BITS) as u32,
        }
    }

    pub fn is_main(self) -> bool {
        self == GivenId::Short(AgentId::FIRST.tag())
    }

    pub fn matches(self, agent: AgentId) -> bool {
        self == GivenId::Short(agent.tag()) || self == GivenId::Long(agent.long_tag())
    }

    /// The same for an agent that an answer has named.
    pub fn matches_shown(self, id: &str) -> bool {
        match (self, GivenId::parse(id)) {
            (GivenId::Long(_), Ok(shown @ GivenId::Long(_))) => shown == self,
            (_, shown) => shown.is_ok_and(|it| it.tag() == self.tag()),
        }
    }
}

impl std::fmt::Display for GivenId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            _ if self.is_main() => formatter.write_str(MAIN),
            GivenId::Short(tag) => write!(formatter, "{tag:08x}"),
            GivenId::Long(long_tag) => write!(formatter, "{long_tag:016x}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_namesakes_have_long_ids_and_each_of_those_matches_one_agent() {
        let [one, namesake, other] = [17_502, 25_573, 1].map(|it| AgentId::FIRST.child(it));
        let ids = AgentIds::among([one, other, namesake, other, AgentId::FIRST]);
        assert_eq!(
            [one, namesake, other, AgentId::FIRST].map(|it| ids.of(it).len()),
            [16, 16, 8, 4]
        );
        let matched = |id: &str| {
            let given = GivenId::parse(id).unwrap();
            let all = [one, namesake, other];
            assert_eq!(
                all.map(|it| given.matches(it)),
                all.map(|it| given.matches_shown(&ids.of(it)))
            );
            all.map(|it| given.matches(it))
        };
        assert_eq!(matched(&ids.of(namesake)), [false, true, false]);
        assert_eq!(matched("eb006c09"), [true, true, false]);
        assert_eq!(matched(MAIN), [false; 3]);
    }
}
