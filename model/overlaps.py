#!/usr/bin/env python3
"""Counts the overlaps of the protocol's quorums at every size, and prints where each claim fails."""

from collections.abc import Callable
from typing import NamedTuple


class Size(NamedTuple):
    n: int
    f: int
    most: int
    w: int
    a: int
    d: int


def size(n: int) -> Size:
    f = (n - 1) // 5
    w = (n + f) // 2 + 1
    return Size(n, f, n // 2 + 1, w, n // 2 + f + 1, n - w + f + 1)


CLAIMS: dict[str, Callable[[Size], bool]] = {
    "two W share an honest seat": lambda s: 2 * s.w - s.n > s.f,
    "D <= W <= A <= N - f": lambda s: s.d <= s.w <= s.a <= s.n - s.f,
    "beside A marks no rival has most": lambda s: s.n - s.a + s.f < s.most,
    "the honest ones of W are over f": lambda s: s.w - s.f > s.f,
    "W ready and f more are left if liars are silent": lambda s: s.w + s.f <= s.n - s.f,
    "beside W marks no rival has most": lambda s: s.n - s.w + s.f < s.most,
    "two A share an honest seat that is not the author": lambda s: 2 * s.a - s.n > s.f + 1,
    "two W share an honest seat that is not the author": lambda s: 2 * s.w - s.n > s.f + 1,
    "an acknowledged page keeps most marks with one holder dead": lambda s: s.a - s.f > s.most,
    "any W answers tell an acknowledged page from a rival": (
        lambda s: 2 * (s.a - s.f - (s.n - s.w)) > s.w
    ),
    "a sealed seat that forgot, and counts itself, finds no W unsealed": lambda s: s.d < s.w,
    "A are left with liars silent and one seat dead": lambda s: s.n - s.f - 1 >= s.a,
    "W are left with liars silent and one seat dead": lambda s: s.n - s.f - 1 >= s.w,
    "W are left with liars silent and two seats dead": lambda s: s.n - s.f - 2 >= s.w,
    "A are left with a fifth of the seats dead": lambda s: s.n - s.n // 5 >= s.a,
    "all keys can change at once if a machine runs one key": lambda s: s.n <= 2 * (s.n - s.w),
}

if __name__ == "__main__":
    for claim, holds in CLAIMS.items():
        failing = [n for n in range(3, 3001) if not holds(size(n))]
        small = [n for n in failing if n <= 16 or n == 3000]
        print(f"{claim}: " + (f"fails at {len(failing)} sizes, {small}" if failing else "holds"))
