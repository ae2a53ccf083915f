//! How the normal and the bulk lane avoid sending an agent's unchanged bytes to a nearby node that has seen them.
//!
//! In a small cluster an agent passes each node many times, and most of its image stays the same. So the node that
//! first offers an image keeps a copy, the *original*, under an id that it draws. From then on a frame that repeats parts of
//! the original, whether an offer or a Raft entry, is sent as a *delta*: its new bytes, and ranges of the original.
//! The sender finds those ranges by comparing bytes, so no hash is trusted.
//!
//! Each node keeps one copy of an original, for all its connections. With each use goes the list of its *holders*, the
//! nodes that have been sent it. So that knowledge travels with the agent, and each node is sent the original once.
//!
//! A holder may since have dropped the original, or restarted. It then asks for it, and holds back that lane's packets meanwhile:
//!
//! ```text
//! sender ── a delta ──────────▶ receiver
//! sender ◀─ the original's id ─ receiver      only if it lacks it
//! sender ── the original ─────▶ receiver
//! sender ◀─ a receipt ───────── receiver      for many deltas at once
//! ```
//!
//! The sender keeps each original that it has used until the receipt, so it can always answer.

mod message;
mod originals;
mod receive;
mod search;
mod send;
#[cfg(test)]
mod tests;

pub(super) use originals::Originals;
pub(super) use receive::Receiver;
pub(super) use send::Sender;
