package dev.weir.connectors.file;

import dev.weir.api.JobHaltedException;
import dev.weir.api.internal.ParameterLimit;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.text.ByteSource;
import dev.weir.connectors.text.TextFile;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads one file, or the files below one directory, as one partition each in the order of their
 * relative paths. The set of files and their content are fixed at the first start.
 */
public final class FileSource<T> implements Source<T> {
  /** Bounds the memory of a task's decompressors, which cannot be saved and reopened. */
  static final int MAX_GZIP_FILES_PER_READER = 1024;

  private final Path inputPath;
  private final InputFormat<T> format;
  private final boolean rejectsAppendedHeaders;

  /** Saves computing the checksum of a copied or touched file again at each checkpoint. */
  private final Map<String, FileFingerprint> verifiedFingerprints = new ConcurrentHashMap<>();

  /** The finished files of position version 1 that this process has checked. */
  private final Set<String> checkedFileNames = ConcurrentHashMap.newKeySet();

  public FileSource(Path inputPath, InputFormat<T> format) {
    this(inputPath, format, /* rejectsAppendedHeaders= */ false);
  }

  /**
   * @param rejectsAppendedHeaders whether a CSV line that may end with a header is an invalid
   *     record, instead of halting the job
   */
  FileSource(Path inputPath, InputFormat<T> format, boolean rejectsAppendedHeaders) {
    this.rejectsAppendedHeaders = rejectsAppendedHeaders;
    this.inputPath = inputPath;
    this.format = format;
  }

  @Override
  public String describeLocation() {
    return inputPath.toString();
  }

  @Override
  public String describePartition(PartitionPosition start) {
    return resolveFile(FilePosition.parseDetails(start)).toString();
  }

  @Override
  public OptionalLong findLineNumber(PartitionPosition start, long offset) throws IOException {
    return OptionalLong.of(
        LineNumbers.findLineNumber(verifyFile(FilePosition.parseDetails(start)), format, offset));
  }

  @Override
  public boolean isBlank(PartitionPosition start) throws IOException {
    ByteSource bytes = verifyFile(FilePosition.parseDetails(start)).openBytes();
    try {
      return TextFile.isBlank(describePartition(start), bytes);
    } finally {
      bytes.releaseResources();
    }
  }

  @Override
  public boolean isBounded() {
    return true;
  }

  @Override
  public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions)
      throws IOException {
    if (savedPositions.isEmpty()) return createStartPositions(listFiles(_ -> false));
    List<FilePosition> savedFiles =
        savedPositions.stream().map(FilePosition::parseDetails).toList();
    checkFileNames(listFiles(directory -> isAddedOutput(directory, savedFiles)), savedFiles);
    checkSavedFiles(savedPositions);
    return savedPositions;
  }

  /** Does not list the directory, which may have entries that a running job ignores. */
  @Override
  public List<PartitionPosition> findStartPositions(List<PartitionPosition> savedPositions)
      throws IOException {
    List<PartitionPosition> positions = new ArrayList<>();
    for (PartitionPosition position : savedPositions) {
      FilePosition savedFile = FilePosition.parseDetails(position);
      InputFile file = verifyFile(savedFile);
      ByteSource bytes = file.openBytes();
      try {
        long dataPosition = file.openText(bytes, format).getDataPosition();
        FilePosition start =
            new FilePosition(savedFile.fileName(), file.fingerprint(), dataPosition, 0);
        positions.add(new PartitionPosition(position.partition(), 0, false, start.formatDetails()));
      } finally {
        bytes.releaseResources();
      }
    }
    return positions;
  }

  /** A running job ignores a file that was added. */
  @Override
  public void checkReachable(List<PartitionPosition> savedPositions) throws IOException {
    if (savedPositions.isEmpty()) Source.super.checkReachable(savedPositions);
    else checkSavedFiles(savedPositions);
  }

  private void checkSavedFiles(List<PartitionPosition> savedPositions) throws IOException {
    for (PartitionPosition position : savedPositions) {
      FilePosition savedFile = FilePosition.parseDetails(position);
      InputFile file = verifyFile(savedFile);
      // An upgrade may read other fields.
      if (!position.isFinished()) checkHeader(file, savedFile);
    }
  }

  private void checkHeader(InputFile file, FilePosition savedFile) throws IOException {
    ByteSource bytes = file.openBytes();
    try {
      var _ = file.restoreText(bytes, format, savedFile);
    } finally {
      bytes.releaseResources();
    }
  }

  @Override
  public void checkFinishedPartitions(List<PartitionPosition> positions) throws IOException {
    for (PartitionPosition position : positions) {
      FilePosition savedFile = FilePosition.parseDetails(position);
      InputFile file = verifyFile(savedFile);
      if (savedFile.headerPosition() != FilePosition.UNKNOWN_HEADER
          || checkedFileNames.contains(savedFile.fileName())) continue;
      checkHeader(file, savedFile);
      checkedFileNames.add(savedFile.fileName());
    }
  }

  @Override
  public SourceReader<T> openReader(List<PartitionPosition> positions, Runnable dataListener)
      throws IOException {
    checkGzipCount(positions);
    FileSourceReader<T> reader = new FileSourceReader<>();
    try {
      for (PartitionPosition position : positions) {
        FilePosition savedFile = FilePosition.parseDetails(position);
        reader.addCursor(
            position.partition(),
            new FileCursor<>(
                verifyFile(savedFile),
                format,
                position.offset(),
                savedFile,
                reader.getLongReadExecutor(),
                dataListener));
      }
      return reader;
    } catch (IOException | RuntimeException exception) {
      reader.close();
      throw exception;
    }
  }

  private void checkGzipCount(List<PartitionPosition> positions) {
    long gzipCount =
        positions.stream()
            .map(position -> Path.of(FilePosition.parseDetails(position).fileName()))
            .filter(InputFile::isCompressed)
            .count();
    if (gzipCount <= MAX_GZIP_FILES_PER_READER) return;
    throw new JobHaltedException(
        "One task has %d gzip files of the input %s; the limit is %d. Raise --parallelism, or concatenate the files and start a new job."
            .formatted(gzipCount, inputPath, MAX_GZIP_FILES_PER_READER));
  }

  /** A job may write its output below its input. */
  private boolean isAddedOutput(Path directory, List<FilePosition> savedFiles) {
    if (!Files.isDirectory(new OutputDirectory(directory).getMarkers().root())) return false;
    String prefix = getFileName(directory) + "/";
    return savedFiles.stream().noneMatch(file -> file.fileName().startsWith(prefix));
  }

  private List<Path> listFiles(Predicate<Path> isSkippedDirectory) throws IOException {
    if (!Files.isDirectory(inputPath)) return List.of(inputPath);
    List<Path> paths = new ArrayList<>();
    collectFiles(inputPath, isSkippedDirectory, new HashSet<>(), paths);
    paths.sort(Comparator.comparing(this::getFileName));
    return paths;
  }

  /** A directory that links make reachable twice is refused, because its records would repeat. */
  private static void collectFiles(
      Path directory,
      Predicate<Path> isSkippedDirectory,
      Set<Path> realDirectories,
      List<Path> paths)
      throws IOException {
    List<Path> entries;
    try (Stream<Path> stream = Files.list(directory)) {
      if (!realDirectories.add(directory.toRealPath())) {
        throw new JobHaltedException(
            "Input directory %s is reached twice, through a symbolic link. Remove the link."
                .formatted(directory.toRealPath()));
      }
      entries = stream.filter(path -> !isIgnored(path)).toList();
    } catch (IOException exception) {
      throw InputFile.convertReadFailure(directory, exception);
    }
    for (Path entry : entries) {
      if (Files.isDirectory(entry)) {
        if (!isSkippedDirectory.test(entry))
          collectFiles(entry, isSkippedDirectory, realDirectories, paths);
      } else {
        paths.add(entry);
      }
    }
  }

  private static boolean isIgnored(Path path) {
    String name = String.valueOf(path.getFileName());
    return name.startsWith(".") || name.startsWith("_");
  }

  private List<PartitionPosition> createStartPositions(List<Path> paths) throws IOException {
    if (paths.isEmpty()) {
      throw new JobHaltedException(
          "Input directory %s has no file with the extension %s."
              .formatted(inputPath, InputFile.KNOWN_EXTENSIONS));
    }
    ParameterLimit.PARTITIONS.checkSize("Input " + inputPath, paths.size());
    for (Path path : paths) {
      checkFileName(path);
      checkFileType(path);
    }
    List<PartitionPosition> positions;
    try {
      positions =
          IntStream.range(0, paths.size())
              .parallel()
              .mapToObj(partition -> createStartPosition(partition, paths.get(partition)))
              .toList();
    } catch (UncheckedIOException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
    List<InputFile> files = new ArrayList<>();
    for (PartitionPosition position : positions)
      files.add(verifyFile(FilePosition.parseDetails(position)));
    NewInputCheck.checkFiles(files);
    return positions;
  }

  private PartitionPosition createStartPosition(int partition, Path path) {
    try {
      InputFile file =
          new InputFile(path, FileFingerprint.computeFingerprint(path), rejectsAppendedHeaders);
      FilePosition position =
          new FilePosition(getFileName(path), file.fingerprint(), file.findDataPosition(format), 0);
      return new PartitionPosition(partition, 0, false, position.formatDetails());
    } catch (IOException exception) {
      IOException failure = InputFile.convertReadFailure(path, exception);
      throw new UncheckedIOException(failure.getMessage(), failure);
    }
  }

  /** A position saves the name as text, in which the JVM has replaced each undecodable byte. */
  private void checkFileName(Path path) {
    if (!getFileName(path).contains("\uFFFD")) return;
    throw new JobHaltedException(
        "The name of the input file %s is not valid %s, the encoding of the worker's locale. Rename the file."
            .formatted(path, System.getProperty("native.encoding")));
  }

  /** Another kind of entry is refused, because skipping it could skip input. */
  private static void checkFileType(Path path) throws IOException {
    try {
      if (Files.readAttributes(path, BasicFileAttributes.class).isRegularFile()
          && InputFile.findSyntax(path).isPresent()) return;
    } catch (IOException exception) {
      throw InputFile.convertReadFailure(path, exception);
    }
    throw new JobHaltedException(
        "Input %s is not a regular file with the extension %s. In an input directory, only entries whose name starts with . or _ are ignored."
            .formatted(path, InputFile.KNOWN_EXTENSIONS));
  }

  private void checkFileNames(List<Path> paths, List<FilePosition> savedFiles) {
    Set<String> addedNames = new HashSet<>(paths.stream().map(this::getFileName).toList());
    for (FilePosition savedFile : savedFiles) {
      if (!addedNames.remove(savedFile.fileName())) {
        throw createFileSetException(savedFile.fileName() + " was removed or renamed");
      }
    }
    if (!addedNames.isEmpty()) {
      throw createFileSetException(Collections.min(addedNames) + " was added");
    }
  }

  private Path resolveFile(FilePosition savedFile) {
    return Files.isDirectory(inputPath) ? inputPath.resolve(savedFile.fileName()) : inputPath;
  }

  private InputFile verifyFile(FilePosition savedFile) throws IOException {
    Path path = resolveFile(savedFile);
    try {
      FileFingerprint saved = savedFile.fingerprint();
      FileFingerprint known = verifiedFingerprints.getOrDefault(savedFile.fileName(), saved);
      FileFingerprint current = (known.hasSameContent(saved) ? known : saved).verifyFile(path);
      if (!current.equals(saved)) verifiedFingerprints.put(savedFile.fileName(), current);
      return new InputFile(path, current, rejectsAppendedHeaders);
    } catch (IOException exception) {
      throw InputFile.convertReadFailure(path, exception);
    }
  }

  private JobHaltedException createFileSetException(String difference) {
    return new JobHaltedException(
        "Input %s has changed since the job started: the file %s. Restore the original files, or start a new job with another state directory and output."
            .formatted(inputPath, difference));
  }

  private String getFileName(Path path) {
    if (path.equals(inputPath)) return String.valueOf(path.getFileName());
    return inputPath.relativize(path).toString().replace(File.separatorChar, '/');
  }
}
