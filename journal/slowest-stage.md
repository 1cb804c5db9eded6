# Admission by the slowest stage

**The problem.** Admission saw the links and its own commit times, and nothing of the disks behind them. [A majority of slow disks](bugs/4300-a-majority-of-slow-disks.md) stopped commits for seconds.
