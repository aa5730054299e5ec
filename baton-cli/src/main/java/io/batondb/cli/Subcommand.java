package io.batondb.cli;

import java.util.concurrent.Callable;

/**
 * A top-level command, annotated with picocli's {@code @Command}. Another module adds one by
 * listing its public class in {@code META-INF/services/io.batondb.cli.Subcommand}.
 *
 * <p>{@link #call} returns an {@link ExitStatus}. An exception is printed as one line and gives
 * {@link ExitStatus#FAILED}, except picocli's {@code ParameterException}, which gives {@link
 * ExitStatus#WRONG_USAGE}. Options of type {@link java.time.Duration} are parsed by {@link
 * Durations}.
 */
public interface Subcommand extends Callable<Integer> {}
