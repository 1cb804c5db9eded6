"""Decides where each call goes and when it goes somewhere else too, by the rules in clients/PORTING.md.

There is no I/O, clock or randomness here. Sending a call twice is always safe, so everything is about time,
and the first answer wins. Times are whole nanoseconds, and one that never comes is infinity.
"""

from .call import Call, Result
from .health import Prospect
from .router import Router

__all__ = ["Call", "Prospect", "Result", "Router"]
