"""Clients that post, retry and read while a case injects faults, and that check every answer against every other."""
import collections, itertools, random, re, sys
from rig import Path, each, need, now, prefixes, say, threading, time, wait

sys.path.append(str(Path(__file__).resolve().parents[2] / "promises"))
import power

ENTRY = re.compile(rb"(?=\x00\x05\x18(...))", re.DOTALL)  # a scan by a /24, at 0.05


class Request:
    def __init__(self, author, names):
        self.author, self.names, self.key, self.first, self.acknowledged_at = author, names, f"key-{names[0]}", None, None


class Ledger:
    def __init__(self, nodes, authors, gap=0.3):
        self.nodes, self.authors, self.gap = nodes, authors, gap
        self.requests, self.seen, self.faults, self.counts = [], {}, [], collections.Counter()
        self.numbers, self.running = itertools.count(0, 20), True
        self.counts_copies = True  # off while a case takes copies away
        jobs = [(self.write, a) for a in authors for _ in range(3)] + [(self.retry, a) for a in authors] + [(self.read, None)] * 2
        self.threads = [threading.Thread(target=self.repeat, args=job, daemon=True) for job in jobs]
        [t.start() for t in self.threads]

    def repeat(self, job, author):
        while self.running:
            job(author)
            time.sleep(random.uniform(0, 6 * self.gap))

    def fault(self, text):
        self.faults.append(text)
        if len(self.faults) < 20:
            say("!", text)

    def note(self, author, seq, name, source):
        before = self.seen.setdefault((author.name, seq), (name, source))
        if before[0] != name:
            self.fault(f"entry {seq} of {author} is {name} by {source}, and was {before[0]} by {before[1]}")

    def send(self, request):
        code, reply = request.author.post(request.names, request.key)
        self.counts[f"post {code}"] += 1
        if code == 200:
            if request.first not in (None, reply["first_seq"]) or reply["last_seq"] - reply["first_seq"] + 1 != len(request.names):
                self.fault(f"{request.key} at {request.author} had entry {request.first}, and a retry got {reply}")
            request.first, request.acknowledged_at = reply["first_seq"], request.acknowledged_at or now()
            for i, name in enumerate(request.names):
                self.note(request.author, request.first + i, name, "a 200")
        elif code not in (0, 429, 503):
            self.fault(f"{request.key} at {request.author} got {code} {reply}")
        request.reply = reply
        return code == 200

    def write(self, author):
        if author.process:
            self.requests.append(request := Request(author, prefixes(next(self.numbers), random.randint(1, 20))))
            if self.send(request) and random.random() < 0.1:
                self.count_copies(request)

    def retry(self, author):
        own = [r for r in self.requests if r.author is author]
        if own and author.process:
            self.send(random.choice(random.choice([[r for r in own if not r.first] or own, own, own[-10:]])))

    def count_copies(self, request):
        if not self.counts_copies:
            return
        replies = each(self.nodes, lambda n: n.read(request.author.id, f"from={request.first}&limit=1&local=true"))
        shown = sum(code == 200 and [e["prefix"] for e in body["entries"]] == request.names[:1] for code, body in replies)
        unsure = sum(code != 200 for code, _ in replies)
        self.counts["three copies" if shown >= 3 else "copies unsure"] += 1
        if shown + unsure < 3 and self.counts_copies:
            self.fault(f"{shown} nodes show entry {request.first} of {request.author} after its 200")

    def read(self, _):
        node, author, local = random.choice(self.nodes), random.choice(self.authors), random.random() < 0.3
        end = max((r.first + len(r.names) - 1 for r in self.requests if r.author is author and r.first), default=0)
        first = max(1, end - random.choice([0, 30, 500]))
        code, body = node.read(author.id, f"from={first}&limit=5000" + "&local=true" * local)
        self.counts[f"read {code}"] += 1
        entries = body.get("entries") or body.get("proved") or []
        for entry in entries:
            self.note(author, entry["seq"], entry["prefix"], f"a read at {node}")
        if code not in (0, 200, 503):
            self.fault(f"a read of {author} at {node} got {code} {body}")
        if code == 200 and not local and ([e["seq"] for e in entries] != list(range(first, first + len(entries))) or first + len(entries) <= end):
            self.fault(f"a read of {author} at {node} from {first} has {len(entries)} entries, though {end} were acknowledged")

    def acknowledged(self):
        return [r for r in self.requests if r.first]

    def count_on_disks(self, least, nodes=None):
        """With the nodes down, so that no repair can hide a missing copy."""
        requests, copies = self.acknowledged(), collections.Counter()
        for node in nodes or self.nodes:
            files = [f for part in ("heard", "journal", "vault") for f in node.data.glob(f"store-*/{part}/**/*") if f.is_file()]
            copies.update({"%d.%d.%d.0/24" % tuple(found) for f in files for found in ENTRY.findall(f.read_bytes())})
        counts = collections.Counter(copies[r.names[-1]] for r in requests)
        say("acknowledged requests by the disks that have them:", dict(sorted(counts.items())))
        if min(counts, default=least) < least:
            self.fault(f"an acknowledged entry is on {min(counts)} disks")

    def flows(self, authors=None, seconds=120):
        begun = now()
        need(wait(seconds, lambda: {r.author for r in self.acknowledged() if r.acknowledged_at > begun} >= set(authors or self.authors)),
             f"nothing is acknowledged: {[(n, n.status()) for n in authors or self.authors]}")

    def close(self):
        """Retries what has no answer and some of the rest, and then reads every log at every node."""
        self.running = False
        [t.join() for t in self.threads]
        end, done = now() + 90, self.acknowledged()
        again = [r for r in self.requests if not r.first] + random.sample(done, min(100, len(done)))

        def settle(requests):
            for request in requests:
                while not self.send(request):
                    if now() > end:
                        return self.fault(f"{request.key} at {request.author}, entry {request.first}, still gets {request.reply}")
                    time.sleep(0.5)
        each([again[i::32] for i in range(32)], settle)

        def compare(node):
            for author in self.authors:
                if not wait(40, lambda: (reply := node.read(author.id))[0] == 200 and not logs.__setitem__((node, author), reply[1]["entries"]), 1):
                    self.fault(f"{node} cannot read {author}: {str(node.read(author.id))[:400]}")
                    continue
                entries = logs[node, author]
                [self.note(author, e["seq"], e["prefix"], f"the last read at {node}") for e in entries]
                names = collections.Counter(e["prefix"] for e in entries)
                if [e["seq"] for e in entries] != list(range(1, len(entries) + 1)) or max(names.values(), default=1) > 1:
                    self.fault(f"the log of {author} at {node} has a gap, or an entry twice")
                if lost := [r.key for r in self.acknowledged() if r.author is author and not all(n in names for n in r.names)]:
                    self.fault(f"the log of {author} at {node} lacks {lost[:3]}")
        logs = {}
        each(self.nodes, compare)
        say(len(self.acknowledged()), "of", len(self.requests), "requests are acknowledged, with", len(self.seen), "entries;", dict(sorted(self.counts.items())))
        return self.faults[:20]


def cut_power(nodes):
    [n.process.kill() for n in nodes if n.process]
    each(nodes, lambda n: n.kill())
    for node in nodes:
        if node.knobs:  # the map would keep the file system busy
            node.knobs = node.knobs.close()
        power.cut(node.folder)
        node.reboot()
