/**
 * Closes a sealed term: proposes, judges and counts closings. It reads the marks, the certified
 * claims and the policy, and gives what W seats have signed to the membership.
 */
package repmesh.core.handover;
