"""`encodings`. Our patch to `codecs` stands for most of its modules."""

__getattr__ = _stub_getattr(__name__)


def normalize_encoding(encoding: "str | bytes") -> str:
    text = str(encoding, "ascii") if isinstance(encoding, bytes) else encoding
    words = "".join([it if it.isalnum() or it == "." else " " for it in text]).split()
    return "_".join([word.encode("ascii", "ignore").decode() for word in words]).lstrip("_")
