package dev.weir.connectors.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import dev.weir.api.source.InputFormat;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTableTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,amount\n1,-20\n3,\n",
        "id,amount\r\n1,-20\r\n3,",
        "id,amount\r1,-20\r3,\r",
        "\ufeffid,amount\n1,-20\n3,\n",
        "id;amount\n1;-20\n3;\n",
        "id\tamount\n\"1\"\t\"-20\"\n3\t\n",
        "id,amount\n1.0,-20.00\n\ufeffAmount,Id\n,3.0000\n",
        "id|amount\n1|-20\n3|\n",
        "sep=:\nid:amount\n1:-20\n3:\n",
        "\ufeff\"sep=;\"\r\nid;amount\r\n1;-20\r\n3;\r\n",
        "Limits by id, \"draft\n,\n\nid,amount\n1,-20\n3,\n",
        " AMOUNT , Id \n -20 ,\u00a01\u00a0\n ,3\n",
        "\"id\",\"amount\"\n \"1\" , \" -20 \"\n\"3\",\"\"\n",
        "id,note,amount,\n1,\"a, \"\"b\"\"\",-20,\n+03,5\" disk,,\n",
        "\n\nid,amount\n\n1,-20\n  \n,\n3,\n,\n\n",
      })
  void readsEquivalentFiles(String content) {
    assertThat(readTable(content.getBytes(UTF_8), TestFormats.ID_AND_AMOUNT))
        .containsExactly("1/-20", "3/-");
  }

  static Stream<Arguments> listInvalidFiles() {
    return Stream.of(
        arguments("", "lacks the column id, amount"),
        arguments("1,2\n3,4\n", "header '1,2' lacks the column id, amount"),
        arguments("Title\nid;amuont\n1;2\n", "header 'id;amuont' lacks the column amount;"),
        arguments("id,amount,ID\n", "repeats the field id"),
        arguments("1,2\nid,amount\n3,4\n", "'1,2' above the CSV header is a valid record"),
        arguments("id,amount\r\n\r\n1.23E+12,2\r\n", "line 3: id='1.23E+12' is in scientific"),
        arguments("id;amount\n1,23E+12;2\n", "line 2: id='1,23E+12' is in scientific"),
        arguments("id;amount\n1;2.000\n", "line 2: amount='2.000' has a fraction or a thousands"),
        arguments("id,amount\n1,2,000\n", "line 2: the line has 3 columns, but the header has 2"),
        arguments("id,amount\n1\n", "line 2: the line has 1 columns"),
        arguments("id,amount\n1,\"2\n3,4\n", "line 2: malformed CSV"),
        arguments("id,amount\n1,\"2\n\"\nx,4\n", "line 4: id='x' is not an integer"),
        arguments("id,amount\n1,\"2\"3\n", "line 2: malformed CSV"),
        arguments("id,amount\n1" + ",".repeat(100_000), "line 2: malformed CSV"),
        arguments("PK\3\4", "workbook"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("listInvalidFiles")
  void namesFileLineAndCause(String content, String expectedMessage) {
    assertThatThrownBy(() -> readTable(content.getBytes(UTF_8), TestFormats.ID_AND_AMOUNT))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageStartingWith("--limits=limits.csv")
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-16BE", "x-UTF-16LE-BOM"})
  void refusesUtf16(String charsetName) {
    byte[] content = "id,amount\n1,2\n".getBytes(Charset.forName(charsetName));
    assertThatThrownBy(() -> readTable(content, TestFormats.ID_AND_AMOUNT))
        .hasMessageContaining("UTF-16");
  }

  @Test
  void keepsQuotedTextAndRefusesMalformedUtf8() {
    String content = "text,ratio,flag\n\" é,\"\"\",1.5,TRUE\n007,2,false\n";
    assertThat(readTable(content.getBytes(UTF_8), TestFormats.OTHER_TYPES))
        .containsExactly(" é,\"/1.5/true", "007/2.0/false");
    assertThatThrownBy(() -> readTable(content.getBytes(ISO_8859_1), TestFormats.OTHER_TYPES))
        .hasMessageContaining("line 2: the line is not valid UTF-8");
  }

  @Test
  void returnsNoTableWithoutFlag() {
    assertThat(Connectors.readTable(new JobArguments(Map.of()), "limits", TestFormats.OTHER_TYPES))
        .isEmpty();
  }

  private static List<String> readTable(byte[] content, InputFormat<String> format) {
    JobArguments jobArguments =
        new JobArguments(Map.of("limits", "limits.csv"), Path.of("/"), _ -> content);
    return Connectors.readTable(jobArguments, "limits", format).orElseThrow();
  }
}
