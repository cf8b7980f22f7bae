package repmesh.lab.flows;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import repmesh.sensor.Figures;
import repmesh.sensor.listen.Losses;
import repmesh.sensor.read.Flow;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends {@link SenseBench}'s flows as IPFIX at a steady rate, to the real {@code sense --listen} on
 * one core, from the moment that it listens.
 */
public final class ListenBench {
  private static final String LOOPBACK = "127.0.0.1";
  private static final int FLOWS_PER_DATAGRAM = 25;
  private static final int DATA_SET = 256;
  private static final int RECORD_BYTES = 54;

  /** Addresses, ports, protocol, flags, packets, bytes, start, end and two interfaces. */
  private static final byte[] TEMPLATE_SET =
      HexFormat.of()
          .parseHex(
              "000200380100000c00080004000c000400070002000b0002000400010006000100020008"
                  + "000100080098000800990008000a0004000e0004");

  private static final Duration DRAINING = Duration.ofSeconds(2);

  /** {@code cores} is the sensor's CPU time over the time of sending. */
  public record Run(
      long sent,
      long sentPerS,
      long taken,
      Losses losses,
      double cores,
      long rssMib,
      int attackers,
      long missing,
      long falselyAccused) {
    /** An attacker may be missed only if flows were lost. */
    public boolean isRight() {
      return falselyAccused == 0 && missing <= sent - taken;
    }
  }

  private ListenBench() {}

  /** One flow in {@code dilution} is of that mix, and the others are ordinary visits. */
  public static Run run(int flowsPerSecond, int seconds, int dilution, long seed)
      throws IOException, InterruptedException {
    // Whole datagrams, and whole attacks.
    int flows = flowsPerSecond * seconds / (400 * dilution) * (400 * dilution);
    Path printed = Files.createTempFile("repmesh-verdicts", ".json");
    Process sensor =
        new ProcessBuilder(
                SenseBench.command("--listen", LOOPBACK + ":0", "--exporters", LOOPBACK, "--json"))
            .redirectOutput(printed.toFile())
            .start();
    try (BufferedReader notes = sensor.errorReader()) {
      InetSocketAddress address = addressIn(notes);
      Duration cpuBefore = cpu(sensor);
      long nanos = send(address, flows, flowsPerSecond, dilution, new SplittableRandom(seed));
      Thread.sleep(DRAINING);
      double cores = (double) cpu(sensor).minus(cpuBefore).toNanos() / nanos;
      long peakKib = Long.parseLong(SenseBench.status(sensor.pid(), "VmHWM:").replace(" kB", ""));
      sensor.toHandle().destroy();
      sensor.waitFor();
      Figures figures =
          JsonMapper.builder()
              .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
              .build()
              .readValue(Files.readAllLines(printed).getLast(), Figures.class);
      Set<String> attackers = SenseBench.attackersAmong(flows / dilution);
      Set<String> accused = SenseBench.accusedIn(printed);
      return new Run(
          flows,
          flows * 1_000_000_000L / nanos,
          figures.records(),
          figures.losses(),
          cores,
          peakKib / 1024,
          attackers.size(),
          attackers.stream().filter(prefix -> !accused.contains(prefix)).count(),
          accused.stream().filter(prefix -> !attackers.contains(prefix)).count());
    } finally {
      sensor.destroy();
      Files.delete(printed);
    }
  }

  private static InetSocketAddress addressIn(BufferedReader notes) throws IOException {
    String line = String.valueOf(notes.readLine());
    Matcher port = Pattern.compile("UDP port (\\d+)").matcher(line);
    if (!port.find()) {
      throw new IOException("the sensor does not listen: " + line);
    }
    return new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), Integer.parseInt(port.group(1)));
  }

  /** Returns how long it took. */
  private static long send(
      InetSocketAddress to, int flows, int perSecond, int dilution, SplittableRandom random)
      throws IOException {
    ByteBuffer out = ByteBuffer.allocateDirect(1_500);
    long startNanos = System.nanoTime();
    try (DatagramChannel channel = DatagramChannel.open().connect(to)) {
      for (int sent = 0; sent < flows; sent += FLOWS_PER_DATAGRAM) {
        LockSupport.parkNanos(startNanos + sent * 1_000_000_000L / perSecond - System.nanoTime());
        long nowMillis = System.currentTimeMillis();
        out.clear().putInt(10 << 16).putInt((int) (nowMillis / 1000)).putInt(sent).putInt(1);
        if (sent % 10_000 == 0) {
          out.put(TEMPLATE_SET);
        }
        out.putChar((char) DATA_SET).putChar((char) (4 + FLOWS_PER_DATAGRAM * RECORD_BYTES));
        for (int i = sent; i < sent + FLOWS_PER_DATAGRAM; i++) {
          Flow flow =
              i % dilution == 0
                  ? SenseBench.flow(i / dilution, 0, random)
                  : new Visit(0, 0, SenseBench.stranger(random), Visit.Act.BROWSE, 1).flow(0, 0);
          put(out, flow, nowMillis);
        }
        channel.write(out.putChar(2, (char) out.position()).flip());
      }
    }
    return System.nanoTime() - startNanos;
  }

  private static void put(ByteBuffer out, Flow flow, long endMillis) {
    out.putInt((int) (flow.source().high() >>> 32))
        .putInt((int) (flow.destination().high() >>> 32));
    out.putChar((char) 50_123).putChar((char) flow.port());
    out.put((byte) 6).put((byte) (flow.fate().isSession() ? 0x1b : 0x02));
    out.putLong(flow.packets()).putLong(flow.bytes());
    out.putLong(endMillis - flow.durationMillis()).putLong(endMillis).putInt(1).putInt(2);
  }

  private static Duration cpu(Process process) throws IOException {
    return process
        .info()
        .totalCpuDuration()
        .orElseThrow(() -> new IOException("the sensor has ended"));
  }
}
