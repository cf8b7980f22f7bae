"""A mesh that is founded and changed only with the manual's commands, and a ledger of what it acknowledged."""
import collections, concurrent.futures, http.client, itertools, json, os, shutil, signal, subprocess, sys, tempfile, threading, time, traceback, uuid
from pathlib import Path

NEW = os.environ.get("REPMESH_BIN") or str(Path("repmesh").resolve())  # REPMESH_BIN may name an unpacked package's command
OLD_COMMIT = "33831a28"
TOKEN = "0123456789abcdef0123456789abcdef"
CONTROL = "control" in sys.argv[1:]
BEGUN = time.monotonic()


class SetUp(Exception):
    pass


def say(*words):
    print(f"+{time.monotonic() - BEGUN:4.0f}s", *words, flush=True)


def need(holds, otherwise):
    if not holds:
        raise SetUp(otherwise)


def wait(seconds, condition, step=0.3):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(step)
    return result


def each(act, items):
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        return list(pool.map(act, items))


def old_version(commit=OLD_COMMIT, variable="OLD_CHECKOUT"):
    """Builds a release from this checkout's history, unless that variable names a built one."""
    if variable not in os.environ:
        folder = tempfile.mkdtemp(prefix="repmesh-old-")
        os.environ[variable] = os.environ["OPS_REMOVE"] = folder
        subprocess.run(f"git archive {commit} | tar -x -C {folder} && {folder}/repmesh --version >/dev/null", shell=True, check=True)
    return os.environ[variable] + "/repmesh"


def run(main, needs_old=False, seconds=900):
    """main gets a Mesh and returns its faults. Exit 1: the bug is there. 2: the set-up failed."""
    if "OPS_FOLDER" not in os.environ:
        folder, code = tempfile.mkdtemp(prefix="ops-"), 2
        try:
            subprocess.run([NEW, "--version"], check=True, stdout=subprocess.DEVNULL)
            if needs_old:
                old_version()
            code = subprocess.run(["timeout", "-s", "KILL", str(seconds), "unshare", "-npf" + "r" * bool(os.getuid()), "--kill-child", "--mount-proc", "sh", "-c",
                                   'ip link set lo up && "$@"; exit $?', "reaper", sys.executable, "-B", *sys.argv], env={**os.environ, "OPS_FOLDER": folder}).returncode
        except subprocess.CalledProcessError:
            traceback.print_exc()
        finally:
            if os.environ.get("OPS_KEEP"):
                print("kept", folder)
            for it in (None if os.environ.get("OPS_KEEP") else folder), os.environ.get("OPS_REMOVE"):
                if it:
                    shutil.rmtree(it, ignore_errors=True)
        sys.exit(code if code in (0, 1) else 2)
    try:
        faults = main(Mesh(Path(os.environ["OPS_FOLDER"]))) or []
    except BaseException:
        traceback.print_exc()
        os._exit(2)
    for fault in faults[:12]:
        say("FAULT:", fault)
    say("exit", int(bool(faults)))
    os._exit(int(bool(faults)))


class Node:
    def __init__(self, mesh, number, site=None, name=None):
        self.mesh, self.name, self.site, self.host = mesh, name or f"n{number}", site or f"s{number}", f"127.0.1.{number}"
        self.number, self.api_host, self.port = number, self.host, 7300
        self.home = mesh.folder / f"m{number}"
        self.etc, self.data, self.process, self.extra = self.home / "etc", self.home / "data", None, ""
        self.etc.mkdir(parents=True)
        self.id = self.new_key()

    def __repr__(self):
        return self.name

    @property
    def address(self):
        return f"{self.host}:{self.port}"

    def new_key(self, file="node.key"):
        return self.mesh.cli("key", "new", self.etc / file).split()[0]

    def take_key(self, file, key_id):
        os.replace(self.etc / file, self.etc / "node.key")
        self.id = key_id

    def install(self, roster):
        shutil.copy(roster, self.etc / "roster.json")

    def start(self):
        config = self.etc / "repmesh.toml"
        config.write_text(f'key_file = "node.key"\nroster_file = "roster.json"\ndata_dir = "{self.data}"\n{self.extra}\n'
                          f'[peers]\nlisten = "{self.address}"\n[api]\nlisten = "{self.api_host}:7400"\ntokens = ["{TOKEN}"]\n')
        config.chmod(0o600)
        (self.home / "run").mkdir(exist_ok=True)
        with open(self.home / "log", "a") as log:
            self.process = subprocess.Popen([self.mesh.program, "node", "--config", config], stdout=log, stderr=log,
                                            env={**os.environ, "RUNTIME_DIRECTORY": str(self.home / "run")})

    def stop(self, how=signal.SIGTERM):
        if self.up:
            self.process.send_signal(how)
            self.process.wait(60)

    def reboot(self):
        """Stops the node, and empties its folder under /run as a reboot does."""
        self.stop(signal.SIGKILL)
        shutil.rmtree(self.home / "run", ignore_errors=True)

    @property
    def up(self):
        return self.process is not None and self.process.poll() is None

    def tail(self, lines=8):
        return "\n".join((self.home / "log").read_text().splitlines()[-lines:])

    def call(self, path, body=None, key=None, timeout=25):
        link = http.client.HTTPConnection(self.api_host, 7400, timeout=timeout)
        try:
            link.request("GET" if body is None else "POST", path, body and json.dumps(body),
                         {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json", **({"Idempotency-Key": key} if key else {})})
            reply = link.getresponse()
            text = reply.read()
            return reply.status, json.loads(text) if text.startswith(b"{") else {"text": text.decode()}
        except (OSError, ValueError, http.client.HTTPException):
            return 0, {}
        finally:
            link.close()

    def get(self, path):
        return self.call(path)[1]

    def status(self):
        return self.get("/v1/status")

    def ready(self):
        return self.call("/readyz")[0] == 200

    def post(self, prefixes, stance="attack", confidence=1, key=None):
        return self.call("/v1/verdicts", [{"prefix": it, "stance": stance, "category": "scan", "confidence": confidence} for it in prefixes], key)

    def cli(self, *words, check=True):
        return self.mesh.cli(*words, "--config", self.etc / "repmesh.toml", check=check)

    def blocks(self):
        return {it["prefix"] for it in self.get("/v1/blocks").get("blocks", [])}

    def read(self, log_id, upto=None, local=False):
        """The status of the last answer, and the log's prefixes by number. With upto, it asks for no entry beyond."""
        log = {}
        while True:
            limit = 5000 if upto is None else min(5000, upto - len(log))
            code, page = self.call(f"/v1/logs/{log_id}?from={len(log) + 1}&limit={limit}" + "&local=true" * local)
            if code != 200:
                return f"{code} {page.get('detail', '')}", log
            log.update((it["seq"], it["prefix"]) for it in page["entries"])
            if len(page["entries"]) < limit or len(log) == upto:
                return 200, log

    def brief(self):
        it = self.status()
        if not it:
            return f"{self.name}: down"
        return (f"{self.name}: {it.get('state')}, roster {it.get('roster_version')}, writable={it.get('writable')}, repaired={it.get('repaired')}"
                + (f", short={it['short_of_copies']}" if it.get("short_of_copies") else "") + "".join(" | " + w[:230] for w in it.get("warnings", []) if "alone is" not in w))


class Mesh:
    def __init__(self, folder):
        self.folder, self.program, self.nodes = folder, NEW, []
        self.roster = folder / "roster.json"
        self.acked, self.names = collections.defaultdict(dict), {}
        self.numbers, self.serial, self.twice = itertools.count(1), itertools.count(), []
        self.loading = set()

    def cli(self, *words, check=True):
        done = subprocess.run([self.program, *map(str, words)], capture_output=True, text=True, cwd=self.folder,
                              env={**os.environ, "REPMESH_JAVA_OPTS": "-XX:TieredStopAtLevel=1 -XX:-UsePerfData"})
        if not check:
            return done.returncode, (done.stdout + done.stderr).strip()
        need(done.returncode == 0, f"repmesh {' '.join(map(str, words))}: {done.stdout}{done.stderr}")
        return done.stdout.strip()

    def machines(self, count, site=None):
        made = each(lambda number: Node(self, number, site), [next(self.numbers) for _ in range(count)])
        self.nodes += made
        return made

    def found(self, seats, policy_keys=False, settings=(), start=True):
        """docs/operating.md, steps 2 to 6."""
        nodes = self.machines(seats) if isinstance(seats, int) else seats
        self.keys = dict(zip(names := ["enrol"] + ["alice", "bob", "night"] * policy_keys, each(lambda it: self.cli("key", "new", f"{it}.key"), names)))
        (self.folder / "seats.csv").write_text("name,site,address,key\n" + "".join(f"{n.name},{n.site},{n.address},{n.id}\n" for n in nodes))
        self.cli("roster", "create", self.roster, "--mesh", "example", "--seats", "seats.csv", "--needed", 1, "--enrolment-key", self.keys["enrol"])
        if policy_keys:
            self.cli("roster", "policy", self.roster, "--key", "alice=" + self.keys["alice"], "--key", "bob=" + self.keys["bob"], "--on-call-key", "night=" + self.keys["night"], "--needed", 2)
        if settings:
            self.cli("roster", "set", self.roster, *settings)
        self.sign()
        for node in nodes:
            node.install(self.roster)
        if start:
            self.start(nodes)
        return nodes

    def start(self, nodes, seconds=120):
        for node in nodes:
            node.start()
        if seconds:
            need(wait(seconds, lambda: all(n.ready() and n.status().get("writable") for n in nodes)), "not ready: " + "; ".join(n.brief() + ("" if n.up else n.tail()) for n in nodes))

    def sign(self, file=None):
        return self.cli("roster", "sign", file or self.roster, "--with", "enrol.key")

    def change(self, *changes, file=None):
        for words in changes:
            self.cli("roster", words[0], file or self.roster, *words[1:])
        return self.sign(file)

    def publish(self, at, *more, file=None, check=True):
        return at.cli("roster", "publish", file or self.roster, *more, check=check)

    @staticmethod
    def adding(node, *when):
        return ("add", "--name", node.name, "--site", node.site, "--address", node.address, "--key", node.id, *when)

    def fresh_prefixes(self, count):
        return [f"{40 + (i >> 16)}.{(i >> 8) & 255}.{i & 255}.0/24" for i in (next(self.serial) for _ in range(count))]

    def post(self, node, prefixes, stance="attack", confidence=1, seconds=30):
        """Retries under one key, and notes what is acknowledged."""
        key, log_id, end = str(uuid.uuid4()), node.id, time.monotonic() + seconds
        while node.id == log_id:
            code, reply = node.post(prefixes, stance, confidence, key)
            if code == 200 and node.id == log_id:
                self.names[log_id] = node.name
                for seq, prefix in enumerate(prefixes, reply["first_seq"]):
                    if self.acked[log_id].setdefault(seq, prefix) != prefix:
                        self.twice.append((node.name, seq))
                return True
            if time.monotonic() > end:
                break
            time.sleep(0.5)
        return False

    def load(self, nodes, count=10, pause=0.5):
        def sensor(node):
            while node in self.loading:
                self.post(node, self.fresh_prefixes(count), confidence=0.1, seconds=3)
                time.sleep(pause)
        for node in set(nodes) - self.loading:
            self.loading.add(node)
            threading.Thread(target=sensor, args=[node], daemon=True).start()

    def unload(self, nodes=None):
        self.loading -= set(nodes or self.loading)

    def block(self, accusers, count=1):
        prefixes = self.fresh_prefixes(count)
        need(all(each(lambda n: self.post(n, prefixes), accusers)), "an accusation was not acknowledged")
        need(wait(30, lambda: all(set(prefixes) <= n.blocks() for n in accusers)), "no block came")
        return set(prefixes)

    def repaired(self, nodes):
        return all((it := n.status()).get("repaired") and not it.get("short_of_copies") for n in nodes)

    def audit(self, readers, whole=True, local=False, logs=None):
        """Reads every log at those nodes, and names what differs from the acknowledgements."""
        def check(job):
            reader, log_id = job
            acked = dict(self.acked[log_id])
            code, log = reader.read(log_id, None if whole else max(acked), local)
            lost = sum(log.get(seq) != prefix for seq, prefix in acked.items())
            if lost or code != 200:
                return f"log {self.names[log_id]}/{log_id[:6]} at {reader.name}: {len(acked)} acknowledged, {lost} not read back; answer {code} with {len(log)} entries"
        faults = [it for it in each(check, [(r, l) for r in readers for l in logs or list(self.acked)]) if it]
        return faults + ([f"numbers acknowledged twice: {self.twice[:5]}"] if self.twice else [])

    def show(self, nodes=None):
        for line in each(Node.brief, nodes or [n for n in self.nodes if n.up]):
            say("   ", line)

    def cut(self, island):
        a, b = ",".join(n.host for n in island), ",".join(n.host for n in self.nodes if n not in island)
        rules = "".join(f"ip saddr {{{x}}} ip daddr {{{y}}} drop\n" for x, y in ((a, b), (b, a)))
        subprocess.run(["nft", "-f", "-"], input=f"table inet cut {{\nchain c {{\ntype filter hook input priority 0\n{rules}}}\n}}\n", text=True, check=True)

    def heal(self):
        subprocess.run("nft delete table inet cut".split(), check=True)

    def rotate(self, nodes, at, before_publishing=lambda: None):
        """Publishes a roster that gives those seats new keys. Returns the new ids, or None if a command refuses."""
        ids = each(lambda n: n.new_key("next.key"), nodes)
        steps = [("roster", "rotate", self.roster, "--name", n.name, "--key", it) for n, it in zip(nodes, ids)]
        steps += [("roster", "sign", self.roster, "--with", "enrol.key"), ("roster", "publish", self.roster, "--config", at.etc / "repmesh.toml")]
        for words in steps:
            if words is steps[-1]:
                before_publishing()
            code, text = self.cli(*words, check=False)
            if code:
                say("refused:", text)
                return None
        say(text.splitlines()[0])
        return dict(zip(nodes, ids))

    def give_key(self, node, key_id):
        node.stop()
        node.take_key("next.key", key_id)
        node.install(self.roster)
