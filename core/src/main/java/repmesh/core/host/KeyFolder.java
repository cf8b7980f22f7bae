package repmesh.core.host;

/**
 * What a node keeps beside its key, and so does not forget when its data is wiped or rolled back.
 *
 * @param tail its own last page. It is made with the key, empty, so a missing one has been lost
 * @param marks for each log, the end of the line that this node saw first
 * @param keptPages for which pages of other logs it has given receipts
 * @param requestKeys which idempotency keys its own log has
 * @param rosterInForce that roster, with the proof that its seats were ready
 * @param certifiedTime a time that the mesh has certainly reached
 * @param policy the signed policy, which a seat that has acknowledged it must never name as less
 * @param history a second copy of the certificates and the proofs of forks, which its vote rests on
 * @param claims and of the certified claims
 * @param bootMarker is not with the others, and lasts only until the machine boots or is put back
 * @param bootTime likewise: the mesh's time, by how long the machine has run
 */
public record KeyFolder(
    SideRecord tail,
    SideRecord marks,
    SideRecord keptPages,
    SideRecord requestKeys,
    SideRecord rosterInForce,
    SideRecord certifiedTime,
    SideRecord policy,
    Disk history,
    SegmentLog claims,
    SideRecord bootMarker,
    SideRecord bootTime) {}
