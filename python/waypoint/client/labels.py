"""The limits on labels, which are checked before anything is sent."""

from collections.abc import Mapping

from .errors import Invalid

LABELS_MAX = 16
KEY_BYTES_MAX = 64
VALUE_BYTES_MAX = 256


def check_labels(labels: object) -> dict[str, str]:
    if not isinstance(labels, Mapping):
        raise Invalid(f"`labels` must be a dict, not {type(labels).__name__}")
    if len(labels) > LABELS_MAX:
        raise Invalid(f"there may be {LABELS_MAX} labels at most, not {len(labels)}")
    for key, value in labels.items():
        if not 1 <= _count_bytes(key) <= KEY_BYTES_MAX or "=" in key:
            raise Invalid(f"a label's key must have 1 to {KEY_BYTES_MAX} bytes and no `=`, not {key!r:.80}")
        if _count_bytes(value) > VALUE_BYTES_MAX:
            raise Invalid(f"the label {key!r} may have {VALUE_BYTES_MAX} bytes at most")
    return dict(labels)


def _count_bytes(text: object) -> int:
    if not isinstance(text, str):
        raise Invalid(f"a label's key and value must be strings, not {type(text).__name__}")
    try:
        return len(text.encode())
    except UnicodeEncodeError:
        raise Invalid("a label may have no lone surrogate") from None
