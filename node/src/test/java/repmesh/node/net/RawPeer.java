package repmesh.node.net;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import repmesh.core.roster.Roster;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;
import repmesh.node.crypto.Ed25519;

/** The far end of a link on a blocking socket, which does only what the test does with it. */
record RawPeer(Socket tcp, SSLSocket tls) implements AutoCloseable {
  static RawPeer dial(Ed25519 key, Roster roster, InetSocketAddress to)
      throws IOException, GeneralSecurityException {
    return secure(
        connect(to), new Identity(key), true, MessageType.PROTOCOL + "/" + roster.meshId());
  }

  /** Its small buffer lets a test fill it soon. */
  static Socket connect(InetSocketAddress to) throws IOException {
    var tcp = new Socket();
    tcp.setReceiveBufferSize(16 << 10);
    tcp.connect(to);
    return tcp;
  }

  static RawPeer secure(Socket tcp, KeyManager identity, boolean dialling, String... protocols)
      throws IOException, GeneralSecurityException {
    var context = SSLContext.getInstance("TLSv1.3");
    context.init(new KeyManager[] {identity}, new TrustManager[] {new PinnedKeys(_ -> true)}, null);
    tcp.setSoTimeout((int) Station.PATIENCE.toMillis());
    var tls = (SSLSocket) context.getSocketFactory().createSocket(tcp, null, tcp.getPort(), true);
    tls.setUseClientMode(dialling);
    SSLParameters parameters = tls.getSSLParameters();
    parameters.setApplicationProtocols(protocols);
    parameters.setNeedClientAuth(true);
    tls.setSSLParameters(parameters);
    tls.startHandshake();
    return new RawPeer(tcp, tls);
  }

  static byte[] frame(byte[] content) {
    return ByteBuffer.allocate(4 + content.length).putInt(content.length).put(content).array();
  }

  void write(byte[] bytes) throws IOException {
    tls.getOutputStream().write(bytes);
  }

  void send(Message message) throws IOException {
    write(frame(message.toFrame()));
  }

  byte[] readFrame() throws IOException {
    var in = new DataInputStream(tls.getInputStream());
    return in.readNBytes(in.readInt());
  }

  Message readMessage() throws IOException {
    byte[] frame = readFrame();
    return frame.length == 0 ? readMessage() : Blob.decode(frame);
  }

  /** Reads until the other end closes, and returns how many frames came first. */
  int framesUntilClosed() throws SocketTimeoutException {
    for (int frames = 0; ; frames++) {
      try {
        readFrame();
      } catch (SocketTimeoutException e) {
        throw e;
      } catch (IOException _) {
        return frames;
      }
    }
  }

  @Override
  public void close() throws IOException {
    tcp.close();
  }
}
