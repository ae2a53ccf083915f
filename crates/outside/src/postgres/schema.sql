-- What Waypoint keeps in a database. `place/src/leader/outside/slots.rs` explains it.
do $install$ begin
    if to_regclass('waypoint.slots') is not null then
        return;
    end if;
    perform pg_advisory_xact_lock(hashtext('waypoint.slots'));
    -- `if not exists` would need the right to create a schema even if the administrator has made this one.
    if not exists (select from pg_namespace where nspname = 'waypoint') then
        create schema waypoint;
    end if;

    -- With room in its page, a row's update adds nothing to the index, where serializable transactions would conflict.
    create table if not exists waypoint.slots (
        resource bytea,
        slot integer,
        epoch bigint not null,
        count bigint not null default 0,
        receipt bytea not null default '',
        primary key (resource, slot)
    ) with (fillfactor = 10);

    -- Returns whether the transaction needed its slot. A scan would conflict with the users of all other slots.
    create or replace function waypoint.use_slot(bytea, integer, bigint, bigint, bytea, has_effect boolean)
    returns boolean language plpgsql set enable_seqscan = off as $$ begin
        if not has_effect and pg_current_xact_id_if_assigned() is null then
            return false;
        end if;
        if current_setting('synchronous_commit') = 'off' then
            set local synchronous_commit = on;
        end if;
        update waypoint.slots set count = count + 1, receipt = $5
        where resource = $1 and slot = $2 and epoch = $3 and count = $4;
        if not found then
            raise 'the slot has been fenced, or the database was restored' using errcode = 'WP001';
        end if;
        return true;
    end $$;
end $install$
