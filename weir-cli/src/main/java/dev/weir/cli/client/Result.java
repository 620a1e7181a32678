package dev.weir.cli.client;

/** What a command prints: {@code value} with {@code --json}, and {@code text} without. */
public record Result(Object value, String text) {}
