# A schedule's plan. `place/src/schedules/plan.rs` says how its lines are launched.


class _Plan:
    """Stands for the main module in `_launch`."""

    def main(due: int, refused: object = None) -> object:  # noqa: N805
        """Returns the count of lines. A launch that only records a `refused` line returns that instead."""
        if refused is not None:
            return refused
        count = step_ends_at = step_length = round_length = round_began_at = 0
        lines = _main_module().plan(due)
        if lines is None:
            raise TypeError("`plan` must yield its launches, but it has returned None")
        for line in lines:
            try:
                text = _native("agent.to_json")(line)
            except (TypeError, ValueError):
                text = None
            if text is None:
                text = _Plan.encode(line, count + 1)
            _print_text(f"\x1eplan {count} {text}\n")
            count += 1
            step_length += len(text)
            line = text = None
            # Lines are launched once their step has ended, so the first steps have few.
            if count >= step_ends_at or step_length >= 1 << 19:
                step_ends_at, round_length, step_length = count + min(count >> 4, 4096), round_length + step_length, 0
                if count - round_began_at < 1 << 15 and round_length < 1 << 22:
                    _native("waypoint.sleep")(0)
                else:
                    round_length, round_began_at = 0, count
                    _print_text(f"\x1eplan {count}\n")
                    _native("agent.call")(b"\xff" * 15 + b"\xfe", ("take", (), {}))
        return count

    def encode(line: object, number: int) -> str:  # noqa: N805
        """The step that has yielded a line is committed even if this fails, so the error must show the line."""
        try:
            return _native("agent.to_json")(_json_data(_json_data(line, _Plan.convert), _result_part))
        except (TypeError, ValueError) as error:
            kind, reason = TypeError if isinstance(error, TypeError) else ValueError, str(error)
        raise kind(f"line {number}: {reason}: {line!r}")

    def convert(value: object) -> object:  # noqa: N805
        while _is_of(value, "enum", "Enum"):
            value = value.value
        if _is_of(value, "_pydecimal", "Decimal"):
            raise TypeError("a Decimal would reach `main` as a float, so yield it as text, with `str`")
        return _result_part(value)
