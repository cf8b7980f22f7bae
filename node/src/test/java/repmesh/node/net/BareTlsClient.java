package repmesh.node.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.math.ec.rfc7748.X25519;
import repmesh.node.crypto.Ed25519;

/** Just enough of TLS 1.3 to send records that no library would. It checks no certificate. */
public final class BareTlsClient implements AutoCloseable {
  private static final byte HANDSHAKE = 22;
  private static final byte DATA = 23;
  private static final byte FINISHED = 20;
  private static final byte[] NOTHING = {};

  private final Socket tcp;
  private final DataInputStream in;
  private final ByteArrayOutputStream transcript = new ByteArrayOutputStream();
  private Keys sending = new Keys(NOTHING);
  private Keys receiving = new Keys(NOTHING);

  public BareTlsClient(InetSocketAddress to) throws IOException {
    tcp = RawPeer.connect(to);
    tcp.setSoTimeout(20_000);
    in = new DataInputStream(tcp.getInputStream());
  }

  public static KeyStore.PrivateKeyEntry serverIdentity() throws Exception {
    var identity = new Identity(Ed25519.generate());
    return new KeyStore.PrivateKeyEntry(
        identity.getPrivateKey(""), identity.getCertificateChain(""));
  }

  /** Sends the start of a long ClientHello, and then so many records of one more byte. */
  public void trickleHello(int records) throws IOException {
    var bytes = new ByteArrayOutputStream();
    bytes.writeBytes(hex("1603030004 01007000"));
    for (int i = 0; i < records; i++) {
      bytes.writeBytes(hex("1603030001 00"));
    }
    tcp.getOutputStream().write(bytes.toByteArray());
  }

  /** Shakes hands, with a ClientHello in records of at most {@code pieceBytes}. */
  public BareTlsClient shakeHands(int pieceBytes) throws Exception {
    byte[] secretKey = sha256(NOTHING);
    byte[] share = new byte[32];
    X25519.generatePublicKey(secretKey, 0, share, 0);
    // One cipher suite, then the extensions: version, group, signature scheme and key share.
    byte[] rest =
        hex(
            "00 00021301 0100 0041 002b0003020304 000a00040002001d 000d000400020807 003300260024001d0020");
    byte[] hello = join(hex("0100006c 0303"), new byte[32], rest, share);
    transcript.writeBytes(hello);
    for (int at = 0; at < hello.length; at += pieceBytes) {
      byte[] piece = Arrays.copyOfRange(hello, at, Math.min(hello.length, at + pieceBytes));
      tcp.getOutputStream().write(join(header(HANDSHAKE, piece.length), piece));
    }
    byte[] answer = readRecord();
    transcript.writeBytes(answer);
    int shareAt = HexFormat.of().formatHex(answer).lastIndexOf("00330024001d0020") / 2 + 8;
    byte[] shared = new byte[32];
    X25519.calculateAgreement(secretKey, 0, answer, shareAt, shared, 0);
    byte[] secret = nextSecret(hmac(new byte[32], new byte[32]), shared);
    sending = new Keys(expand(secret, "c hs traffic", transcriptHash(), 32));
    receiving = new Keys(expand(secret, "s hs traffic", transcriptHash(), 32));
    while (!endsWithFinished()) {
      byte[] content = receiving.open(readRecord());
      transcript.write(content, 0, content.length - 1);
    }
    byte[] proof = hmac(expand(sending.secret, "finished", NOTHING, 32), transcriptHash());
    tcp.getOutputStream().write(sending.seal(HANDSHAKE, join(hex("14000020"), proof)));
    byte[] master = nextSecret(secret, new byte[32]);
    sending = new Keys(expand(master, "c ap traffic", transcriptHash(), 32));
    receiving = new Keys(expand(master, "s ap traffic", transcriptHash(), 32));
    return this;
  }

  /** One record of data. */
  public BareTlsClient send(String text) throws Exception {
    tcp.getOutputStream().write(sending.seal(DATA, text.getBytes(US_ASCII)));
    return this;
  }

  /** One record of so many key updates. */
  public BareTlsClient updateKeys(int count) throws Exception {
    tcp.getOutputStream().write(sending.seal(HANDSHAKE, hex("1800000100".repeat(count))));
    for (int i = 0; i < count; i++) {
      sending = new Keys(expand(sending.secret, "traffic upd", NOTHING, 32));
    }
    return this;
  }

  /** The next record of data. */
  public String receive() throws Exception {
    byte[] content = receiving.open(readRecord());
    return content[content.length - 1] == DATA
        ? new String(content, 0, content.length - 1, US_ASCII)
        : receive();
  }

  /** Reads until the other end closes. Throws if it keeps the connection. */
  public void awaitClose() throws SocketTimeoutException {
    try {
      in.readAllBytes();
    } catch (SocketTimeoutException e) {
      throw e;
    } catch (IOException _) {
      // A reset closes it too.
    }
  }

  @Override
  public void close() throws IOException {
    tcp.close();
  }

  private boolean endsWithFinished() {
    ByteBuffer messages = ByteBuffer.wrap(transcript.toByteArray());
    int head = 0;
    while (messages.hasRemaining()) {
      head = messages.getInt();
      messages.position(messages.position() + (head & 0xffffff));
    }
    return head >>> 24 == FINISHED;
  }

  private byte[] readRecord() throws IOException {
    in.skipNBytes(3);
    return in.readNBytes(in.readUnsignedShort());
  }

  private byte[] transcriptHash() throws GeneralSecurityException {
    return sha256(transcript.toByteArray());
  }

  private static final class Keys {
    final byte[] secret;
    private long records;

    Keys(byte[] secret) {
      this.secret = secret;
    }

    byte[] seal(byte type, byte[] content) throws GeneralSecurityException {
      byte[] header = header(DATA, content.length + 17);
      return join(header, next(Cipher.ENCRYPT_MODE, header, join(content, new byte[] {type})));
    }

    /** The content, and then its type. The JDK pads it with zeros. */
    byte[] open(byte[] sealed) throws GeneralSecurityException {
      byte[] padded = next(Cipher.DECRYPT_MODE, header(DATA, sealed.length), sealed);
      int end = padded.length;
      while (padded[end - 1] == 0) {
        end--;
      }
      return Arrays.copyOf(padded, end);
    }

    private byte[] next(int mode, byte[] header, byte[] input) throws GeneralSecurityException {
      ByteBuffer nonce = ByteBuffer.wrap(expand(secret, "iv", NOTHING, 12));
      nonce.putLong(4, nonce.getLong(4) ^ records++);
      var cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(
          mode,
          new SecretKeySpec(expand(secret, "key", NOTHING, 16), "AES"),
          new GCMParameterSpec(128, nonce.array()));
      cipher.updateAAD(header);
      return cipher.doFinal(input);
    }
  }

  private static byte[] nextSecret(byte[] secret, byte[] input) throws GeneralSecurityException {
    return hmac(expand(secret, "derived", sha256(NOTHING), 32), input);
  }

  private static byte[] expand(byte[] secret, String label, byte[] context, int length)
      throws GeneralSecurityException {
    byte[] info =
        join(
            new byte[] {0, (byte) length, (byte) (6 + label.length())},
            ("tls13 " + label).getBytes(US_ASCII),
            new byte[] {(byte) context.length},
            context,
            new byte[] {1});
    return Arrays.copyOf(hmac(secret, info), length);
  }

  private static byte[] hmac(byte[] key, byte[] input) throws GeneralSecurityException {
    var mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(key, "HmacSHA256"));
    return mac.doFinal(input);
  }

  private static byte[] sha256(byte[] input) throws GeneralSecurityException {
    return MessageDigest.getInstance("SHA-256").digest(input);
  }

  private static byte[] header(byte type, int length) {
    return new byte[] {type, 3, 3, (byte) (length >> 8), (byte) length};
  }

  private static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits.replace(" ", ""));
  }

  private static byte[] join(byte[]... parts) {
    var all = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(all::writeBytes);
    return all.toByteArray();
  }
}
