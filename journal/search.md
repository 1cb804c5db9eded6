# A search for attacks by a minority

**Problem.** In `scenarios/stutter.toml` three replicas pause for ever longer, and so teach the other four to wait for them. No
seed and no world had found that. Seeds do not measure waits, and a world draws each of its faults by itself, so it never
builds one upon another. [The search](../docs/simulator.md#the-search) breeds scenarios for the longest wait at the four sound sites.
