package dev.weir.connectors.text;

import dev.weir.api.internal.FieldNames;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InvalidRecordException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The reusable fields of one JSON or CSV record, and the conversions that both formats share. */
final class TextFields implements FieldValues {
  /** How a field was written. */
  enum Kind {
    ABSENT,
    /** An integer whose text equals {@link Long#toString} of its value. */
    INTEGER,
    /** A JSON string. */
    STRING,
    /** A CSV cell. Spaces around a number or a boolean are ignored, within quotes too. */
    CELL,
    /** A quoted CSV cell of white space. It is a string, and is absent for any other type. */
    BLANK_CELL,
    /** Any other JSON number, or a JSON boolean. */
    LITERAL,
    /** A JSON null. */
    NULL,
    /** The text of a JSON array or object, which is parsed when it is read. */
    STRUCTURE
  }

  private static final int MAX_QUOTED_CHARS = 60;
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d++");
  private static final Pattern ZERO_FRACTION = Pattern.compile("[+-]?\\d++\\.0++");

  /** Such as {@code 24.000}, which is 24,000 where the point separates thousands. */
  private static final Pattern THOUSANDS = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.000");

  /** From this magnitude on, several integers round to one {@code double}. */
  private static final double MIN_INEXACT_DOUBLE = 0x1p53;

  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");
  private static final Pattern SCIENTIFIC = Pattern.compile("[+-]?\\d++[.,]?+\\d*+[eE][+-]?\\d++");
  private static final Pattern SEPARATED_DIGITS = Pattern.compile("[+-]?\\d[\\d.,'\\h]*+");

  private final List<String> names;
  private final Kind[] kinds;
  private final long[] integers;
  private final String[] texts;
  private boolean hasUnknownJsonField;

  /** The text of each object and array in a field that the format does not name, if any. */
  private @Nullable List<CharSequence> unknownStructures;

  /** The fields whose names {@code unknownStructures} contain, or null until a format asks. */
  private @Nullable BitSet nestedIndexes;

  /** Finds the unknown fields of the current record, which few formats ask for. */
  private final Supplier<List<String>> unknownFieldLister;

  TextFields(List<String> names) {
    this(names, List::of);
  }

  TextFields(List<String> names, Supplier<List<String>> unknownFieldLister) {
    this.unknownFieldLister = unknownFieldLister;
    this.names = names;
    kinds = new Kind[names.size()];
    integers = new long[names.size()];
    texts = new String[names.size()];
    clearFields();
  }

  /** Quotes input text for a message: of bounded length, and free of control characters. */
  static String quoteText(String text) {
    StringBuilder quoted = new StringBuilder("'");
    text.codePoints()
        .limit(MAX_QUOTED_CHARS)
        .forEach(code -> quoted.appendCodePoint(Character.isISOControl(code) ? '?' : code));
    return quoted.append(text.length() >= quoted.length() ? "...'" : "'").toString();
  }

  void clearFields() {
    Arrays.fill(kinds, Kind.ABSENT);
    hasUnknownJsonField = false;
    releaseUnknownStructures();
  }

  void recordUnknownJsonField() {
    hasUnknownJsonField = true;
  }

  @Override
  public boolean hasUnknownJsonField() {
    return hasUnknownJsonField;
  }

  @Override
  public List<String> listUnknownFields() {
    return hasUnknownJsonField ? unknownFieldLister.get() : List.of();
  }

  void recordUnknownStructure(CharSequence text) {
    if (unknownStructures == null) unknownStructures = new ArrayList<>();
    unknownStructures.add(text);
  }

  @Override
  public boolean hasUnknownStructure() {
    return unknownStructures != null;
  }

  @Override
  public boolean isInUnknownStructure(int index) {
    if (unknownStructures == null) return false;
    if (nestedIndexes == null)
      nestedIndexes = JsonText.findNestedFields(unknownStructures, FieldNames.forNames(names));
    return nestedIndexes.get(index);
  }

  private void releaseUnknownStructures() {
    if (unknownStructures == null) return;
    unknownStructures = null;
    nestedIndexes = null;
  }

  /** Drops the last record's strings, which each of many open files would otherwise retain. */
  void releaseTexts() {
    Arrays.fill(texts, "");
    releaseUnknownStructures();
  }

  void setInteger(int index, long value) {
    kinds[index] = Kind.INTEGER;
    integers[index] = value;
  }

  void setText(int index, Kind kind, String text) {
    kinds[index] = kind;
    texts[index] = text;
  }

  @Override
  public boolean isPresent(int index) {
    return kinds[index] != Kind.ABSENT && kinds[index] != Kind.BLANK_CELL;
  }

  @Override
  public boolean hasString(int index) {
    return kinds[index] != Kind.ABSENT && kinds[index] != Kind.NULL;
  }

  @Override
  public boolean isNull(int index) {
    return kinds[index] == Kind.NULL;
  }

  @Override
  public long getLong(int index) throws InvalidRecordException {
    return kinds[index] == Kind.INTEGER ? integers[index] : parseLong(index);
  }

  @Override
  public double getDouble(int index) throws InvalidRecordException {
    String text = getScalarText(index);
    double value = DECIMAL.matcher(text).matches() ? Double.parseDouble(text) : Double.NaN;
    if (Double.isFinite(value)) return value;
    throw rejectValue(index, text, "is not a finite number with a decimal point, such as 1234.5");
  }

  @Override
  public boolean getBoolean(int index) throws InvalidRecordException {
    String text = getScalarText(index);
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw rejectValue(index, text, "is neither true nor false");
    };
  }

  @Override
  public String getString(int index) throws InvalidRecordException {
    return kinds[index] == Kind.CELL || kinds[index] == Kind.BLANK_CELL
        ? texts[index]
        : getScalarText(index);
  }

  @Override
  public FieldValues getRecord(int index, List<String> fieldNames) throws InvalidRecordException {
    TextFields fields = new TextFields(fieldNames);
    JsonText.parseStructure(
        getStructure(index, '{', "object"),
        names.get(index),
        json -> json.readFields(fields, FieldNames.forNames(fieldNames)));
    return fields;
  }

  @Override
  public void forEachElement(int index, ItemConsumer consumer) throws InvalidRecordException {
    JsonText.parseStructure(
        getStructure(index, '[', "array"), names.get(index), json -> json.readElements(consumer));
  }

  @Override
  public void forEachEntry(int index, ItemConsumer consumer) throws InvalidRecordException {
    JsonText.parseStructure(
        getStructure(index, '{', "object"), names.get(index), json -> json.readEntries(consumer));
  }

  /** A CSV cell holds a list, map or record as JSON. */
  private String getStructure(int index, char firstCharacter, String expectedKind)
      throws InvalidRecordException {
    String text = kinds[index] == Kind.STRUCTURE ? texts[index] : getScalarText(index);
    if (kinds[index] != Kind.STRING && text.indexOf(firstCharacter) == 0) return text;
    throw rejectValue(index, text, "is not a JSON " + expectedKind);
  }

  private long parseLong(int index) throws InvalidRecordException {
    String text = getScalarText(index);
    if (INTEGER.matcher(text).matches()) {
      try {
        return Long.parseLong(text);
      } catch (NumberFormatException _) {
        throw rejectValue(index, text, "is outside the range of a 64-bit integer");
      }
    }
    if (ZERO_FRACTION.matcher(text).matches()
        && (kinds[index] == Kind.LITERAL || !THOUSANDS.matcher(text).matches())) {
      double value = Double.parseDouble(text);
      if (Math.abs(value) < MIN_INEXACT_DOUBLE) return (long) value;
      throw rejectValue(
          index,
          text,
          "is a floating-point number of 2^53 or more, which may have lost digits; write it as an integer");
    }
    if (SCIENTIFIC.matcher(text).matches()) {
      throw rejectValue(
          index,
          text,
          "is in scientific notation, which may have lost digits; write the integer in full");
    }
    if (SEPARATED_DIGITS.matcher(text).matches()) {
      throw rejectValue(
          index, text, "has a fraction or a thousands separator; expected an integer");
    }
    throw rejectValue(index, text, "is not an integer");
  }

  private String getScalarText(int index) throws InvalidRecordException {
    return switch (kinds[index]) {
      case INTEGER -> Long.toString(integers[index]);
      case STRING, LITERAL -> texts[index];
      case CELL -> texts[index].strip();
      case ABSENT, BLANK_CELL -> throw new InvalidRecordException(names.get(index) + " is absent");
      case NULL -> throw new InvalidRecordException(names.get(index) + " is null");
      case STRUCTURE ->
          throw new InvalidRecordException(
              names.get(index) + (texts[index].startsWith("[") ? " is an array" : " is an object"));
    };
  }

  private InvalidRecordException rejectValue(int index, String text, String cause) {
    return new InvalidRecordException(names.get(index) + "=" + quoteText(text) + " " + cause);
  }
}
