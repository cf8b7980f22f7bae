"""3 seats grow to 11. Two founders (18%) die before the new seats count. control: they die just after."""
from ops import CONTROL, each, need, run, say, signal, time, wait
import datetime
def main(m):
    ns = m.machines(11); old, new = ns[:3], ns[3:]
    m.found(old); each(lambda n: m.post(n, m.fresh_prefixes(5), confidence=.1), old)
    at = time.time() + 70
    when = datetime.datetime.fromtimestamp(at, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    m.change(*[m.adding(n, "--counts-from", when) for n in new]); m.publish(old[0])
    [n.install(m.roster) for n in new]; m.start(new)
    need(time.time() < at - 3, "too slow"); time.sleep(at - 3 - time.time())
    if CONTROL: time.sleep(12)
    [n.stop(signal.SIGKILL) for n in old[1:]]; say("killed two")
    time.sleep(at + 35 - time.time()); up = [n for n in ns if n.up]; m.show()
    faults = [f"{n}: {n.status().get('state')}, post {r}" for n, r in zip(up, each(lambda n: n.post(m.fresh_prefixes(1), confidence=.1), up)) if r[0] != 200]
    if faults:
        m.change(*[("retire", "--name", n.name) for n in old[1:]]); say(m.publish(old[0], check=False))
        say("fresh after retiring the two:", wait(20, lambda: all(n.ready() for n in up)))
    return faults
run(main)
