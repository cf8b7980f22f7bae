package repmesh.node.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SyntaxProblemTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          {"a": [1   | 1    | it is cut off
          {"a": "b   | 1    | it is cut off
          [          | 5000 | it is nested too deeply
          1          | 5000 | a value is too long
          {}         | 2    | it goes on after its end
          {"a": NaN} | 1    | Non-standard token 'NaN'
          {// a      | 1    | Unexpected character ('/')
          [}         | 1    | Unexpected close marker '}'
          """)
  void anErrorNamesNothingOfTheParser(String text, int times, String problem) {
    assertThatThrownBy(() -> ConfigFields.readJson(text.repeat(times), _ -> true))
        .hasMessageEndingWith(": " + problem);
  }
}
