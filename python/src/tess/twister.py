"""Finds the trace of a seed in a random.Random, by undoing the Mersenne Twister's steps.

Seeding stirs a key into the state, repeating it as needed. A user's seed is short; the system's has 624 words.
"""

import functools
import random

_WORDS, _MIDDLE, _MATRIX, _TOP, _MASK = 624, 397, 0x9908B0DF, 1 << 31, (1 << 32) - 1
_MOST_TWISTS = 400  # each gives 312 floats


def _stirred(word: int, factor: int) -> int:
    return (word ^ word >> 30) * factor & _MASK


def _is_newly_seeded(state: list[int], blank: list[int]) -> bool:
    before = [(state[i] + i & _MASK) ^ _stirred(state[i - 1], 1566083941) for i in range(_WORDS)]
    key = {before[i] - (blank[i] ^ _stirred(before[i - 1], 1664525)) & _MASK for i in range(4, _WORDS)}
    return len(key) < _WORDS // 2


def _untwist(state: list[int]) -> None:
    def joined(i: int) -> int:
        """Return the top bit of word i and the others of the next, as they were."""
        mixed = state[i] ^ state[(i + _MIDDLE) % _WORDS]
        return (mixed ^ _MATRIX) << 1 | 1 if mixed & _TOP else mixed << 1

    for i in reversed(range(_WORDS)):
        state[i] = joined(i) & _TOP | joined(i - 1) & _TOP - 1


def shows_seed(generator: random.Random) -> bool:
    """Tell whether a generator had a seed. False also means that it has been drawn from too often to tell."""
    return _has_seed(generator.getstate()[1][:_WORDS])


@functools.cache  # a value is pickled several times
def _has_seed(words: tuple[int, ...]) -> bool:
    blank = [19650218]  # the state into which the key is stirred
    for i in range(1, _WORDS):
        blank.append(_stirred(blank[-1], 1812433253) + i & _MASK)
    state = list(words)
    for _ in range(_MOST_TWISTS):
        if _is_newly_seeded(state, blank):
            return True
        _untwist(state)
    return False
