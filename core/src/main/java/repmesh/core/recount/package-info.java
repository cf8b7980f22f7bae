/**
 * Counts the verdicts that grew too old for the evidence while nobody in reach was deciding. They
 * are still in their reporters' sealed pages.
 *
 * <p>A recount decides nothing by itself. It backs what it finds with notices, so that all
 * connected nodes take it or none does. Start at {@link repmesh.core.recount.Recounts}.
 */
package repmesh.core.recount;
