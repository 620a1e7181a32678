package dev.weir.api.internal;

/** A spreadsheet saves an empty row as separators alone. It is an invalid record without data. */
public final class EmptyRows {
  /** The detail with which a source reports such a row. */
  public static final String INVALID_DETAIL = "every cell is empty";

  private EmptyRows() {}
}
