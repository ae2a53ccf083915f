//! Images: a machine, or one value, as bytes.
