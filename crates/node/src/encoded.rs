//! The form in which a packet crosses threads and the network: one small *head*, and separate *bodies*,
//! which are the packet's large byte strings (entries, images, snapshots).
//!
//! A decoded packet is a tree of many small allocations. Handing that tree to another thread costs a
//! cache miss for each allocation there, and another when the memory is next used here. That is slower
//! than encoding the tree. So the node's own thread encodes and decodes the head, and never copies the
//! bodies. Each body arrives in its own allocation, so a body that is kept for hours keeps no other
//! memory alive.
//!
//! ```text
//! head    for each body, which of the packet's byte strings it is | the packet, with those left empty
//! ```

use bytes::Bytes;
use waypoint_place::{Body, Cargo, Command, Message};

use crate::packet::{Item, MalformedPacket, Packet, RaftMessage};

/// A shorter string is cheaper to copy than to keep apart.
const BODY_BYTES_MIN: usize = 1 << 10;
/// A guess at what an item adds to the head.
const ITEM_BYTES: usize = 128;

#[derive(Debug, Default, PartialEq)]
pub struct Encoded {
    pub head: Bytes,
    pub bodies: Vec<Bytes>,
    /// Which of the bodies are agents' images, in order. Only the sender knows that.
    pub images: Vec<usize>,
}

impl Encoded {
    pub fn of(mut packet: Packet) -> Encoded {
        let (mut slots, mut bodies, mut slot) = (
            Vec::with_capacity(packet.item_count()),
            Vec::with_capacity(packet.item_count()),
            0u32,
        );
        let mut images = Vec::new();
        visit_strings(&mut packet, |string, is_image| {
            if string.len() >= BODY_BYTES_MIN {
                images.extend(is_image.then_some(bodies.len()));
                slots.push(slot);
                bodies.push(std::mem::take(string));
            }
            slot += 1;
        });
        let head = Vec::with_capacity((1 + packet.item_count()) * ITEM_BYTES);
        let mut head = postcard::to_extend(&slots, head).expect("writing to a vector cannot fail");
        packet.encode_into(&mut head);
        Encoded { head: head.into(), bodies, images }
    }

    pub fn received(head: Bytes, bodies: Vec<Bytes>) -> Encoded {
        Encoded { head, bodies, images: Vec::new() }
    }

    /// How many bodies follow this head.
    pub fn bodies_after(head: &[u8]) -> Result<usize, MalformedPacket> {
        let count = postcard::from_bytes(head)?;
        // Each body takes at least one byte of the head. This check stops a false count from making the
        // receiver buffer frames without end.
        (count < head.len()).then_some(count).ok_or_else(miscounted)
    }

    pub fn decode(self) -> Result<Packet, MalformedPacket> {
        let (slots, rest): (Vec<u32>, _) = postcard::take_from_bytes(&self.head)?;
        // If a body were missing, its string would stay empty and look like a valid empty entry.
        if slots.len() != self.bodies.len() {
            return Err(miscounted());
        }
        let mut packet = Packet::decode(rest)?;
        let (mut bodies, mut slot) = (slots.into_iter().zip(self.bodies).peekable(), 0);
        visit_strings(&mut packet, |string, _| {
            if let Some((_, body)) = bodies.next_if(|(wanted, _)| *wanted == slot) {
                *string = body;
            }
            slot += 1;
        });
        match bodies.next() {
            None => Ok(packet),
            Some(_) => Err(MalformedPacket("it has a body that belongs nowhere".to_owned())),
        }
    }
}

fn miscounted() -> MalformedPacket {
    MalformedPacket("it has the wrong number of bodies".to_owned())
}

/// Visits the byte strings that are often large, and says whether each is an image. All others stay in the head.
fn visit_strings(packet: &mut Packet, mut visit: impl FnMut(&mut Bytes, bool)) {
    let routed = packet.routed.iter_mut().map(|routed| &mut routed.item);
    for item in packet.items.iter_mut().chain(routed) {
        match item {
            Item::Raft { message: RaftMessage::Append { entries, .. }, .. } => {
                entries.iter_mut().for_each(|entry| visit(&mut entry.data, false));
            }
            Item::Raft { message: RaftMessage::Snapshot(part), .. } => {
                part.page.iter_mut().for_each(|page| visit(&mut page.bytes, false));
            }
            Item::Place {
                message: Message { body: Body::Offer { cargo: Cargo::Agent(traveller), .. }, .. },
                ..
            } => visit(traveller.form.bytes_mut(), true),
            Item::Place {
                message: Message { body: Body::Offer { cargo: Cargo::Launch(claimed), .. }, .. },
                ..
            } => visit(&mut claimed.launch.arguments, false),
            Item::Command { command: Command::Launch(launch), .. } => {
                visit(&mut launch.arguments, false);
            }
            Item::Module(bytes) => visit(bytes, false),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn modules(lengths: &[usize]) -> Packet {
        let module = |length: &usize| Item::Module(vec![*length as u8; *length].into());
        let items = lengths.iter().map(module).collect();
        let (removed, timestamps, routed) = Default::default();
        Packet {
            envelope: None,
            wall_clock: None,
            map_version: 1,
            directory_version: 0,
            removed,
            items,
            timestamps,
            routed,
        }
    }

    #[test]
    fn large_strings_travel_apart_and_return_to_their_places() {
        let packet = modules(&[0, 5000, 7, 0, 1024, 1023]);
        let encoded = Encoded::of(packet.clone());
        assert_eq!(encoded.bodies.iter().map(Bytes::len).collect::<Vec<_>>(), [5000, 1024]);
        assert_eq!(Encoded::bodies_after(&encoded.head), Ok(2));
        assert_eq!(encoded.decode(), Ok(packet));
    }

    #[test]
    fn a_missing_body_or_a_false_count_is_malformed() {
        let mut encoded = Encoded::of(modules(&[5000, 5000]));
        encoded.bodies.pop();
        assert!(encoded.decode().is_err());
        assert!(Encoded::bodies_after(&[0xff, 0xff, 0x7f, 0]).is_err());
    }

    #[test]
    fn a_body_without_a_place_is_malformed() {
        let Encoded { head, bodies, .. } = Encoded::of(modules(&[5000]));
        let head = [&[1, 9], &head[2..]].concat().into();
        assert!(Encoded::received(head, bodies).decode().is_err());
    }
}
