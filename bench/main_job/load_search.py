"""Finds the highest offered load that a system sustains."""

import bisect
from collections.abc import Callable, Sequence


def search_highest_rate(rates: Sequence[int],
                        is_sustained: Callable[[int], bool]) -> dict[str, int | None]:
    """Bisects the ascending `rates`. Each rate in the result has been tried.

    None means that the limit is outside `rates`."""
    index = bisect.bisect_left(rates, True, key=lambda rate: not is_sustained(rate))
    return {"sustained_mb_per_second": rates[index - 1] if index > 0 else None,
            "unsustained_mb_per_second": rates[index] if index < len(rates) else None}
