package repmesh.node.enforce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;

final class MailboxTest {
  @Test
  void ofManyAllowlistsOnlyTheNewestIsDeliveredWithEveryErrand() throws InterruptedException {
    var mailbox = new Mailbox();
    var newest = new Allowlist(List.of(Prefix.parse("192.0.2.0/24")));
    for (int i = 0; i < 150; i++) {
      mailbox.allow(i < 149 ? new Allowlist(List.of()) : newest, () -> {});
    }

    Mailbox.Mail mail = mailbox.take(0);

    assertThat(mail.allowlist()).isSameAs(newest);
    assertThat(mail.errands()).hasSize(150);
    assertThat(mailbox.take(0).allowlist()).isNull();
  }
}
