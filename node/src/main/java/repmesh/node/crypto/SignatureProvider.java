package repmesh.node.crypto;

import java.security.NoSuchAlgorithmException;
import java.security.Provider;

/**
 * Offers another provider's Ed25519 signatures and nothing else, so that it can go first in the
 * process without taking over hashes and ciphers.
 */
final class SignatureProvider extends Provider {
  private static final long serialVersionUID = 1;

  SignatureProvider(Provider source) {
    super("repmesh", "1", "Ed25519 from " + source.getName());
    Service real = source.getService("Signature", Der.ALGORITHM);
    putService(
        new Service(this, "Signature", Der.ALGORITHM, real.getClassName(), null, null) {
          @Override
          public Object newInstance(Object parameter) throws NoSuchAlgorithmException {
            return real.newInstance(parameter);
          }
        });
  }
}
