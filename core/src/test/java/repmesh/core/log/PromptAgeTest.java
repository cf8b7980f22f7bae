package repmesh.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.bytes.ByteWriter;

class PromptAgeTest {
  @ParameterizedTest
  @CsvSource({"-5, 0", "0, 0", "1, 1", "15999, 15999", "16000, 16000", "1800000000000, 16000"})
  void anAgeComesBackOrElseSaysNothing(long ageMillis, int expected) {
    byte[] bytes = ByteWriter.encode(News.NONE.promptAsOf(ageMillis)::write);

    assertThat(News.decode(bytes).promptAgeMillis()).isEqualTo(expected);
  }
}
