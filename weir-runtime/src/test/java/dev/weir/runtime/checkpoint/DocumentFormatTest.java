package dev.weir.runtime.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.state.storage.CorruptObjectException;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DocumentFormatTest {
  private static final DocumentFormat<Document> FORMAT =
      new DocumentFormat<>("test", 1, Document.class);
  private static final Document DOCUMENT = new Document("two\nlines", List.of(Long.MIN_VALUE));

  record Document(String text, List<Long> numbers) {}

  @Property(seed = "1", tries = 200)
  void decodesWhatWasEncoded(@ForAll String text, @ForAll List<Long> numbers)
      throws CorruptObjectException {
    Document document = new Document(text, numbers);
    assertThat(FORMAT.decodeDocument("name", FORMAT.encodeDocument(document))).isEqualTo(document);
  }

  @Property(seed = "1", tries = 200)
  void decodesDocumentsOnBothSidesOfTheCompressionLimit(
      @ForAll String text, @ForAll List<Long> numbers) throws CorruptObjectException {
    DocumentFormat<Document> format = new DocumentFormat<>("test", 1, Document.class, 100);
    Document document = new Document(text, numbers);
    assertThat(format.decodeDocument("name", format.encodeDocument(document))).isEqualTo(document);
  }

  @Example
  void compressesOnlyALargeDocumentAndChecksItsChecksum() {
    DocumentFormat<Document> format = new DocumentFormat<>("test", 1, Document.class, 100);
    assertThat(format.encodeDocument(DOCUMENT)).isEqualTo(FORMAT.encodeDocument(DOCUMENT));
    byte[] bytes = format.encodeDocument(new Document("text".repeat(10_000), List.of()));
    assertThat(bytes).hasSizeLessThan(1000);
    bytes[bytes.length / 2] ^= 1;
    assertRefused(bytes, "checksum");
  }

  @Example
  void refusesEveryTruncationAndEveryFlippedBit() {
    byte[] bytes = FORMAT.encodeDocument(DOCUMENT);
    for (int length = 0; length < bytes.length; length++)
      assertRefused(Arrays.copyOf(bytes, length), "the-object");
    for (int bit = 0; bit < bytes.length * 8; bit++) {
      byte[] damaged = bytes.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertRefused(damaged, "the-object");
    }
  }

  @Example
  void namesAVersionThatItCannotRead() {
    assertRefused(
        new DocumentFormat<>("test", 12, Document.class).encodeDocument(DOCUMENT),
        "reads only version 1");
  }

  @Example
  void refusesAnotherKind() {
    assertRefused(
        new DocumentFormat<>("other", 1, Document.class).encodeDocument(DOCUMENT), "the-object");
  }

  private static void assertRefused(byte[] bytes, String expectedText) {
    assertThatThrownBy(() -> FORMAT.decodeDocument("the-object", bytes))
        .isInstanceOf(CorruptObjectException.class)
        .hasMessageContaining(expectedText);
  }
}
